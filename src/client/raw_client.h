#pragma once

#include "common/keys.h"
#include "tillerkv/database.h"
#include "wire.pb.h"

namespace tillerkv::client {

class ClientCore;

// Sends the requests of administrative tools through the connections of a Database, with its resends and failover.
// Thread-safe.
class RawClient {
 public:
  // `timeout` bounds each request.
  RawClient(Database database, Timeout timeout) : database_(std::move(database)), timeout_(timeout) {}

  std::shared_ptr<ClientCore> get_core() const;
  Timeout get_timeout() const { return timeout_; }
  // A reply with an error yields that error.
  Future<proto::CommitReply> send_commit(proto::CommitRequest request) const;
  // Yields a version that includes every commit acknowledged before the call. It is the last version of a batch, so the
  // system rows at it match the user rows.
  Future<Version> confirm_version() const;
  // Reads the start of `range`, as far as one reply goes. `limit` is a row count, or 0.
  Future<proto::RangeReply> read_page(Version version, KeyRange range, std::uint32_t limit = 0) const;

 private:
  Future<proto::Message> send_request(proto::Message message) const;

  Database database_;
  Timeout timeout_;
};

}  // namespace tillerkv::client
