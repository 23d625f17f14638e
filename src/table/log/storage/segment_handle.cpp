#include "table/log/storage/segment_handle.h"

namespace tillerkv {

void SegmentHandle::close_descriptor() {
  const std::scoped_lock lock(mutex_);
  file_.reset();
}

void SegmentHandle::mark_removed() {
  is_removed_ = true;
  close_descriptor();
}

Result<std::shared_ptr<File>> SegmentHandle::acquire_file() {
  if (const std::scoped_lock lock(mutex_); file_) return file_;
  if (!is_removed_) {
    auto file = file_system_.open_file(path_, is_direct_);
    if (!is_removed_) return file;
    // The removal may have preceded the opening, which has then created the file again.
    std::ignore = file_system_.remove_file(path_);
  }
  return make_error(ErrorCode::io_error, "{} has been removed", path_);
}

Result<std::size_t> SegmentHandle::read_at(std::uint64_t offset, std::span<char> buffer) {
  const auto file = acquire_file();
  RETURN_IF_ERROR(file);
  return (*file)->read_at(offset, buffer);
}

Result<void> SegmentHandle::write_at(std::uint64_t offset, std::string_view bytes) {
  const auto file = acquire_file();
  RETURN_IF_ERROR(file);
  return (*file)->write_at(offset, bytes);
}

Result<void> SegmentHandle::sync_data() {
  const auto file = acquire_file();
  RETURN_IF_ERROR(file);
  return (*file)->sync_data();
}

Result<std::uint64_t> SegmentHandle::get_size() {
  const auto file = acquire_file();
  RETURN_IF_ERROR(file);
  return (*file)->get_size();
}

Result<void> SegmentHandle::set_size(std::uint64_t size) {
  const auto file = acquire_file();
  RETURN_IF_ERROR(file);
  return (*file)->set_size(size);
}

}  // namespace tillerkv
