// Where manifests are stored. A one-time backup has the file `manifest`. An archive has a numbered sequence in
// `manifests/`: a whole manifest, and differences after it. Only one writer can create each number, which fences the
// others. Each manifest is then stored again under a second name, so that the loss of one file costs nothing.
#pragma once

#include "archive/manifest.h"

namespace tillerkv {

// Makes a one-time backup complete.
Result<void> write_backup_manifest(Target& target, const proto::BackupManifest& manifest);

// Not thread-safe.
class ManifestStore {
 public:
  explicit ManifestStore(Target& target) : target_(target) {}

  const ArchiveManifest& get_manifest() const { return manifest_; }
  // Reads what is new. The manifest stays empty if the target has none. Once an archive is loaded, success proves that
  // the target still holds it: an absent or older one gives `unavailable`, and another archive wrong_cluster.
  Result<void> load_updates();
  // Fails if the target ignores the condition of create_object, as some S3-compatible servers do.
  Result<void> check_fencing(std::uint64_t writer_id);
  // Durably appends `update`: the whole header, and the added and removed files. Fails with session_fenced if another
  // writer has appended since load_updates. After any other error the update may be stored.
  Result<void> append_update(proto::BackupManifest update);

 private:
  // Returns the ascending numbers above `after_number`.
  Result<std::vector<std::uint64_t>> list_numbers(std::uint64_t after_number) const;
  // Fails with `corruption` unless the target holds the manifest number_ with checksum_.
  Result<void> check_loaded_manifest() const;
  std::unexpected<Error> make_removal_error() const;
  Result<void> load_through(std::uint64_t last_number);
  Result<void> load_backup_manifest();
  void remove_obsolete_manifests();

  Target& target_;
  ArchiveManifest manifest_;
  std::uint64_t number_ = 0;
  std::uint64_t checksum_ = 0;
  std::uint64_t next_whole_number_ = 0;
  std::vector<std::uint64_t> obsolete_numbers_;  // Descending.
};

}  // namespace tillerkv
