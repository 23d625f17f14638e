#include "table/shard/repair/refill_recovery.h"

#include "common/logging.h"
#include "table/shard/repair/row_page.h"

namespace tillerkv {
namespace {

// The mutations must be one write, because only the published rows can be verified after a crash.
constexpr std::size_t kMaxMutationBytes = std::size_t{1} << 30;

}  // namespace

std::optional<KeyRange> RefillRecovery::find_candidate(const ShardWriter& writer, std::string_view begin) {
  const ShardLayout& layout = writer.get_layout();
  for (int index = 0; layout.topology && index < layout.topology->shards_size(); ++index) {
    const proto::Shard& shard = layout.topology->shards(index);
    if (shard.begin() < begin || !contains_name(shard.replicas(), writer.get_server_name())) continue;
    KeyRange range = get_shard_range(*layout.topology, index);
    if (layout.distrusted.overlaps_range(range) && !layout.available.overlaps_range(range)) return range;
  }
  return std::nullopt;
}

RefillRecovery::RefillRecovery(EventLoop& loop, const ReplicaDiscovery& directory, StoreWorker& worker,
                               ShardWriter& writer, KeyRange range)
    : worker_(worker), writer_(writer), range_(std::move(range)), last_index_(directory.get_highest_base_index()) {
  const auto handle_gap = [this](const proto::LogBase& base) {
    records_.clear();
    published_totals_.clear();
    last_index_ = base.point().index();
  };
  const auto handle_records = [this](std::span<const LogRecordPtr> records) {
    records_.insert(records_.end(), records.begin(), records.end());
    last_index_ = records.back()->get_header().index;
    consume_records();
  };
  follower_ = std::make_unique<LogFollower>(
      loop, directory, LogFollower::Options{.next_index = last_index_ + 1, .filter = std::vector{range_}},
      LogFollower::Handlers{.handle_gap = handle_gap, .handle_records = handle_records});
}

void RefillRecovery::consume_records() {
  const std::uint64_t applied_index = writer_.get_position().point.index;
  for (; !records_.empty() && records_.front()->get_header().index <= applied_index; records_.pop_front()) {
    const proto::ImportJob* job = records_.front()->find_publication();
    if (job && job->begin() < range_.end && range_.begin < job->end()) {
      const bool covers_range = job->begin() <= range_.begin && range_.end <= job->end();
      published_totals_ = covers_range ? decode_shard_totals(job->shard_totals()) : std::vector<RowTotals>();
      later_mutations_.clear();
    } else if (!published_totals_.empty()) {
      records_.front()->visit_entries([this](Version /*version*/, std::string_view mutations) {
        ClearRangeClipper clipper({&range_, 1});
        later_mutations_ += clipper.clip_mutations(clipper.filter_mutations(mutations));
      });
      if (later_mutations_.size() > kMaxMutationBytes) published_totals_.clear();
    }
  }
}

Result<bool> RefillRecovery::advance_recovery() {
  consume_records();
  if (find_candidate(writer_, range_.begin) != range_) return true;
  if (is_reading_ || last_index_ < writer_.get_position().point.index) return false;
  if (published_totals_.empty()) return true;
  if (copy_write_count_ != writer_.get_copy_write_count()) {
    copy_write_count_ = writer_.get_copy_write_count();
    stored_totals_ = {};
    read_next_page(range_.begin);
    return false;
  }
  if (!matches_publication()) return true;
  LOG_WARNING("the missing range {} holds the rows of its import; replaying {} bytes of later writes",
              quote_range(range_), later_mutations_.size());
  // The versions of those writes may be below the GC watermark.
  const Version version = writer_.get_position().point.version;
  RETURN_IF_ERROR(writer_.install_range({.range = range_,
                                         .base_version = version,
                                         .changes = {{version, later_mutations_}},
                                         .merge_begin = range_.begin}));
  return true;
}

// The checksum covers the keys, so only the totals of an empty shard do not show which shard they are of.
bool RefillRecovery::matches_publication() const {
  const auto match_count = std::ranges::count(published_totals_, stored_totals_);
  return stored_totals_.row_count == 0 ? match_count == std::ssize(published_totals_) : match_count > 0;
}

void RefillRecovery::read_next_page(const std::string& begin) {
  is_reading_ = true;
  worker_.post_work(
      [range = KeyRange{begin, range_.end}](RowStore& store) -> Result<Page> {
        const Result<RowPage> page = read_page(store, range, kLocalReadVersion);
        RETURN_IF_ERROR(page);
        return Page{page->range.end, compute_totals(page->rows)};
      },
      bind_weakly(this, &RefillRecovery::handle_page));
}

void RefillRecovery::handle_page(Result<Page>& page) {
  is_reading_ = false;
  if (!page) return copy_write_count_.reset();
  stored_totals_ += page->totals;
  if (page->end < range_.end) read_next_page(page->end);
}

}  // namespace tillerkv
