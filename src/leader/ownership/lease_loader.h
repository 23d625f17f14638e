#pragma once

#include <functional>
#include <memory>

#include "leader/outcomes/scoped_reader.h"
#include "leader/pipeline/resolver.h"

namespace tillerkv {

// Reads the stored rows of a resolver's LeaseTable, until this or another loader has completed it.
class LeaseLoader {
 public:
  // `resolver` reflects every record after `point`, which is committed. `handle_loaded` may be empty.
  LeaseLoader(EventLoop& loop, RowReader& rows, Resolver& resolver, const CommitPoint& point,
              std::function<void()> handle_loaded);

  // A key whose read has timed out; empty if there is none.
  const std::string& get_unreadable_key() const { return unreadable_key_; }

 private:
  void read_rows();
  void handle_reply(const Result<RowSet>& reply);

  ScopedReader reader_;
  Resolver& resolver_;
  CommitPoint point_;
  std::function<void()> handle_loaded_;
  KeyRange remaining_range_ = get_prefix_range(std::string(kLeaseTablePrefix));
  std::string unreadable_key_;
  std::unique_ptr<Timer> read_timer_;
};

}  // namespace tillerkv
