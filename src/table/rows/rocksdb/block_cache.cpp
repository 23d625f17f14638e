#include "table/rows/rocksdb/block_cache.h"

#include <utility>

namespace tillerkv {
namespace {

using rocksdb::Slice;

thread_local bool is_cache_bypassed = false;

class BypassableCache final : public rocksdb::Cache {
 public:
  explicit BypassableCache(std::shared_ptr<Cache> target) : target_(std::move(target)) {}

  // A table reader calls this overload, with a low priority for a data block.
  Handle* Lookup(const Slice& key, const CacheItemHelper* helper, const CreateCallback& create_item, Priority priority,
                 bool should_wait, rocksdb::Statistics* statistics) override {
    if (is_cache_bypassed && priority != Priority::HIGH) return nullptr;
    return target_->Lookup(key, helper, create_item, priority, should_wait, statistics);
  }

  using Cache::Insert;
  using Cache::Release;
  const char* Name() const override { return target_->Name(); }
  Handle* Lookup(const Slice& key, rocksdb::Statistics* statistics) override {
    return target_->Lookup(key, statistics);
  }
  rocksdb::Status Insert(const Slice& key, void* value, std::size_t charge, DeleterFn deleter, Handle** handle,
                         Priority priority) override {
    return target_->Insert(key, value, charge, deleter, handle, priority);
  }
  bool Ref(Handle* handle) override { return target_->Ref(handle); }
  bool Release(Handle* handle, bool should_erase) override { return target_->Release(handle, should_erase); }
  void* Value(Handle* handle) override { return target_->Value(handle); }
  void Erase(const Slice& key) override { target_->Erase(key); }
  std::uint64_t NewId() override { return target_->NewId(); }
  void SetCapacity(std::size_t capacity) override { target_->SetCapacity(capacity); }
  void SetStrictCapacityLimit(bool is_strict) override { target_->SetStrictCapacityLimit(is_strict); }
  bool HasStrictCapacityLimit() const override { return target_->HasStrictCapacityLimit(); }
  std::size_t GetCapacity() const override { return target_->GetCapacity(); }
  std::size_t GetUsage() const override { return target_->GetUsage(); }
  std::size_t GetUsage(Handle* handle) const override { return target_->GetUsage(handle); }
  std::size_t GetPinnedUsage() const override { return target_->GetPinnedUsage(); }
  std::size_t GetCharge(Handle* handle) const override { return target_->GetCharge(handle); }
  DeleterFn GetDeleter(Handle* handle) const override { return target_->GetDeleter(handle); }
  void ApplyToAllEntries(const std::function<void(const Slice&, void*, std::size_t, DeleterFn)>& visit_entry,
                         const ApplyToAllEntriesOptions& options) override {
    target_->ApplyToAllEntries(visit_entry, options);
  }
  void EraseUnRefEntries() override { target_->EraseUnRefEntries(); }

 private:
  const std::shared_ptr<Cache> target_;
};

}  // namespace

std::shared_ptr<rocksdb::Cache> create_bypassable_cache(std::shared_ptr<rocksdb::Cache> target) {
  return std::make_shared<BypassableCache>(std::move(target));
}

ScopedBlockCacheBypass::ScopedBlockCacheBypass(bool is_enabled)
    : was_enabled_(std::exchange(is_cache_bypassed, is_enabled)) {}

ScopedBlockCacheBypass::~ScopedBlockCacheBypass() { is_cache_bypassed = was_enabled_; }

}  // namespace tillerkv
