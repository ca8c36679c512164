#include "wal/posix/posix_wal.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <future>
#include <limits>
#include <map>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/checksum.h"
#include "common/files.h"
#include "runtime/disk_space.h"
#include "runtime/file_operations.h"
#include "runtime/worker_pool.h"
#include "wal/posix/marker_file.h"
#include "wal/segmented_wal.h"

namespace tandemkv {
namespace {

// The physical sector size of current disks. A torn 512-byte write can destroy the rest of its
// sector, and is no faster (journal/storage/wal-io.md).
constexpr std::uint32_t block_bytes = 4096;
// A new segment is filled in writes of this size, so that a commit queues behind little.
constexpr std::size_t fill_chunk_bytes = 256 * kibibyte;

struct alignas(block_bytes) FillChunk {
  std::array<char, fill_chunk_bytes> bytes{};
};

// Spreads the filling of a segment over time, since the WAL's syncs wait behind a burst.
struct FillPacer {
  // Call before the chunk at offset, with written_bytes as of the first one. Returns false if the
  // creation is urgent.
  [[nodiscard]] bool wait_for_turn(std::size_t offset, std::uint64_t start_bytes) const {
    // A creation becomes urgent once the WAL has taken half a segment.
    constexpr std::uint64_t min_filled_bytes_per_written_byte = 4;
    if (!is_urgent && offset > min_filled_bytes_per_written_byte * (written_bytes - start_bytes)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    return !is_urgent;
  }

  std::atomic<bool> is_urgent = false;
  std::atomic<std::uint64_t> written_bytes = 0;  // Of all batches.
};

// The end file has two of these, which are written alternately.
struct alignas(block_bytes) EndBlock {
  WalBoundary end;
  std::uint64_t checksum = 0;
  std::array<char, block_bytes - sizeof end - sizeof checksum> padding{};

  [[nodiscard]] std::uint64_t compute_end_checksum() const {
    return compute_checksum({reinterpret_cast<const char*>(&end), sizeof end});
  }
};
static_assert(sizeof(EndBlock) == block_bytes);

// Differs for a copy of the directory, also if that has the same path or reuses the inode.
Result<std::uint64_t> read_directory_id(const std::filesystem::path& directory) {
  struct statx attributes = {};
  if (statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &attributes) != 0) {
    return make_file_error("cannot examine", directory);
  }
  return compute_checksum(fmt::format("{} {} {} {} {}", attributes.stx_dev_major,
                                      attributes.stx_dev_minor, attributes.stx_ino,
                                      attributes.stx_btime.tv_sec, attributes.stx_btime.tv_nsec));
}

std::string get_segment_name(SegmentNumber segment) { return fmt::format("{:010}.wal", segment); }

void check_call(bool is_ok, std::string_view operation, const std::filesystem::path& path) {
  if (!is_ok) [[unlikely]] {
    exit_on_storage_error(make_file_error(operation, path).message);
  }
}

// Returns false if the call has failed for lack of space.
bool check_space(bool is_ok, std::string_view operation, const std::filesystem::path& path) {
  check_call(is_ok || errno == ENOSPC || errno == EDQUOT, operation, path);
  return is_ok;
}

// A file system without direct I/O refuses this, and then uses the page cache.
void enable_direct_io(const FileDescriptor& file) { fcntl(file.get_number(), F_SETFL, O_DIRECT); }

// A function that returns false has found the disk full. Any other failure exits the process.
class SegmentFile {
 public:
  SegmentFile(std::filesystem::path path, int flags)
      : path_(std::move(path)), file_(open_storage_file(AT_FDCWD, path_.c_str(), flags)) {
    if ((flags & O_CREAT) == 0) {
      check_call(file_.is_open(), "cannot open", path_);
    }
    if (check_space(file_.is_open(), "cannot create", path_)) {
      enable_direct_io(file_);
    }
  }

  [[nodiscard]] bool is_open() const { return file_.is_open(); }

  [[nodiscard]] bool write_bytes(std::size_t offset, std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(
          pwrite(file_.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (!check_space(byte_count > 0, "cannot write", path_)) {
        return false;
      }
      bytes.remove_prefix(byte_count);
      offset += byte_count;
    }
    return true;
  }

  // Written blocks, unlike merely allocated ones, need no metadata commit when overwritten. The
  // emulation in posix_fallocate writes single bytes, which direct I/O refuses.
  [[nodiscard]] bool allocate_space(std::size_t byte_count, const FillPacer& pacer) const {
    if (!file_.is_open()) {
      return false;
    }
    const bool is_allocated = TEMP_FAILURE_RETRY(fallocate(file_.get_number(), 0, 0,
                                                           static_cast<off_t>(byte_count))) == 0;
    if (!check_space(is_allocated || errno == EOPNOTSUPP || errno == ENOSYS, "cannot allocate",
                     path_)) {
      return false;
    }
    const std::uint64_t start_bytes = pacer.written_bytes;
    const auto zeros = std::make_unique<FillChunk>();
    for (std::size_t offset = 0; offset < byte_count; offset += fill_chunk_bytes) {
      if (!pacer.wait_for_turn(offset, start_bytes) && is_allocated) {
        break;
      }
      if (!write_bytes(offset,
                       {zeros->bytes.data(), std::min(fill_chunk_bytes, byte_count - offset)})) {
        return false;
      }
    }
    return sync_contents();
  }

  // Call after the removal of the name. Closing the file frees what a full disk has left.
  void truncate_gradually() const {
    const struct stat attributes = read_attributes();
    // A remaining name belongs to a copy of the directory.
    std::uintmax_t byte_count = attributes.st_nlink == 0 ? attributes.st_size : 0;
    while (byte_count > max_freed_bytes) {
      byte_count -= max_freed_bytes;
      if (!check_space(ftruncate(file_.get_number(), static_cast<off_t>(byte_count)) == 0,
                       "cannot truncate", path_)) {
        return;
      }
      std::ignore = sync_contents();  // It only paces the truncation.
    }
  }

  [[nodiscard]] bool sync_contents() const {
    return check_space(fdatasync(file_.get_number()) == 0, "cannot sync", path_);
  }

  // After a failed sync, the page cache holds clean pages that are not on the disk.
  void drop_cached_pages() const {
    errno = posix_fadvise(file_.get_number(), 0, 0, POSIX_FADV_DONTNEED);
    check_call(errno == 0, "cannot drop the cached pages of", path_);
  }

  [[nodiscard]] struct stat read_attributes() const {
    struct stat attributes = {};
    check_call(fstat(file_.get_number(), &attributes) == 0, "cannot examine", path_);
    return attributes;
  }

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

class PosixWalDisk final : public WalDisk {
 public:
  PosixWalDisk(const PosixWalOptions& options, FileDescriptor lock, MarkerFile marker,
               EventLoop& loop)
      : directory_(options.directory),
        end_path_(options.end_file),
        lock_(std::move(lock)),
        marker_(std::move(marker)),
        disk_space_(options.disk_space),
        commit_worker_(loop, wal_commit_thread_name, 1),
        maintenance_worker_(loop, "wal-segments", 1),
        read_worker_(loop, "wal-read", 1, ThreadPriority::Background) {}
  ~PosixWalDisk() override { is_closing_ = true; }

  [[nodiscard]] std::uint32_t get_block_bytes() const override { return block_bytes; }

  SegmentMap list_segments() override {
    SegmentMap segments;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        const std::string name = entry.path().filename();
        SegmentNumber segment = 0;
        std::from_chars(name.data(), name.data() + name.size(), segment);
        if (name == get_segment_name(segment)) {
          segments[segment] =
              std::min<std::uintmax_t>(entry.file_size(), std::numeric_limits<std::int32_t>::max());
        }
      }
    } catch (const std::filesystem::filesystem_error& error) {
      exit_on_storage_error(error.what());
    }
    std::map<ino_t, SegmentNumber> segments_by_inode;
    for (const auto& [segment, byte_count] : segments) {
      const SegmentFile file(get_path(segment), O_RDONLY);
      // Every acknowledged block was written with O_DSYNC, so a failed sync loses none.
      while (!file.sync_contents() && wait_for_space()) {
      }
      file.drop_cached_pages();
      // A power loss can keep both names of a recycled segment. The lower one was released.
      if (const SegmentNumber old_number =
              std::exchange(segments_by_inode[file.read_attributes().st_ino], segment);
          old_number != 0) {
        remove_name(get_path(old_number));
        segments.erase(old_number);
      }
    }
    sync_directory();
    return segments;
  }

  // Direct, since readahead beside a direct write could leave a stale page in the cache.
  bool read_blocks(WalPosition position, std::span<char> blocks) override {
    const std::filesystem::path path = get_path(position.segment);
    const FileDescriptor file = open_storage_file(AT_FDCWD, path.c_str(), O_RDONLY);
    ssize_t byte_count = -1;
    if (file.is_open()) {
      enable_direct_io(file);
      byte_count = TEMP_FAILURE_RETRY(
          pread(file.get_number(), blocks.data(), blocks.size(), position.offset));
    }
    if (byte_count < 0) {
      spdlog::warn("{}", make_file_error("cannot read", path).message);
    }
    return byte_count == std::ssize(blocks);
  }

  std::function<bool()> start_read(WalPosition position, std::span<char> blocks) override {
    return [result = std::async(WalDisk::start_read(position, blocks)).share()] {
      return result.get();
    };
  }

  void write_blocks(WalPosition position, std::string_view blocks) override {
    if (!open_file_ || open_segment_ != position.segment) {
      open_file_.emplace(get_path(position.segment), O_WRONLY | O_DSYNC);
      open_segment_ = position.segment;
    }
    fill_pacer_.written_bytes += blocks.size();
    // A copy-on-write file system needs space for this too.
    while (!open_file_->write_bytes(position.offset, blocks) && wait_for_space()) {
    }
  }

  std::uint32_t create_segment(SegmentNumber segment, std::uint32_t byte_count) override {
    while (!create_temporary_file().allocate_space(byte_count, fill_pacer_)) {
      if (byte_count > fill_chunk_bytes) {
        byte_count = byte_count / 2 / block_bytes * block_bytes;
      } else if (!wait_for_space()) {
        return 0;
      }
    }
    rename_file(get_temporary_path(), get_path(segment));
    unsynced_segments_.push_back(segment);
    return byte_count;
  }

  void rename_segment(SegmentNumber old_number, SegmentNumber new_number) override {
    std::filesystem::path path = get_path(old_number);
    if (const struct stat attributes = SegmentFile(path, O_RDONLY).read_attributes();
        attributes.st_nlink > 1) {
      // The other name belongs to a copy of the directory, whose batches must stay.
      remove_name(std::exchange(path, get_temporary_path()));
      while (!create_temporary_file().allocate_space(attributes.st_size / block_bytes * block_bytes,
                                                     fill_pacer_)) {
        if (!wait_for_space()) {
          return;
        }
      }
    }
    rename_file(path, get_path(new_number));
    unsynced_segments_.push_back(new_number);
  }

  void remove_segment(SegmentNumber segment) override {
    {
      const SegmentFile file(get_path(segment), O_WRONLY);
      remove_name(get_path(segment));
      file.truncate_gradually();
    }
    if (disk_space_ != nullptr) {
      disk_space_->reserve_freed_space();
    }
  }

  void sync_directory() override {
    while (!check_space(fsync(lock_.get_number()) == 0, "cannot sync", directory_) &&
           wait_for_space()) {
      // A failed sync may have dropped the new names, so they are written again. These segments
      // hold no batch yet.
      for (const SegmentNumber segment : unsynced_segments_) {
        rename_file(get_path(segment), get_temporary_path());
        rename_file(get_temporary_path(), get_path(segment));
      }
    }
    unsynced_segments_.clear();
  }

  void set_creation_urgent(bool is_urgent) override { fill_pacer_.is_urgent = is_urgent; }

  void start_job(DiskQueue queue, std::function<void()> job,
                 std::function<void()> completion) override {
    get_worker(queue).submit_job(std::move(job), std::move(completion));
  }

  std::optional<WalMarker> read_marker() override { return marker_.read_marker(); }
  Duration get_marker_age() override { return marker_.get_age(); }
  void write_marker(const WalMarker& marker) override { marker_.write_marker(marker); }
  std::optional<WalPosition> read_directory_end(std::uint64_t log_id) override {
    return marker_.read_directory_end(log_id);
  }

  Result<WalBoundary> read_end_record(std::uint64_t log_id) override {
    std::array<EndBlock, 2> blocks;
    const FileDescriptor file(open(end_path_.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.is_open() ? pread(file.get_number(), blocks.data(), sizeof blocks, 0) < 0
                       : errno != ENOENT) {
      return make_file_error("cannot read", end_path_);
    }
    WalBoundary end;
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (const EndBlock& block = blocks[index]; block.checksum == block.compute_end_checksum() &&
                                                 block.end.log_id == log_id &&
                                                 block.end.position > end.position) {
        end = block.end;
        last_end_index_ = index;
      }
    }
    return end;
  }

  void write_end_record(const WalBoundary& end) override {
    if (is_closing_) {
      return;  // write_blocks may have given up on the batch that precedes end.
    }
    EndBlock block{end};
    block.checksum = block.compute_end_checksum();
    const auto write_block = [&] {
      return end_file_->write_bytes((last_end_index_ ^ 1) * block_bytes,
                                    {reinterpret_cast<const char*>(&block), sizeof block});
    };
    if (end_file_) {
      while (!write_block() && wait_for_space()) {
      }
    } else {
      const auto create_file = [&] {
        return end_file_.emplace(end_path_, O_WRONLY | O_CREAT | O_DSYNC).is_open() &&
               write_block();
      };
      if (!create_file()) {
        // The file may be on another file system than the segments, whose space `status` reports.
        spdlog::error("{}; the node waits for space",
                      make_file_error("cannot write", end_path_).message);
        while (wait_for_space() && !create_file()) {
        }
      }
      if (const Status status = sync_directory_entries(end_path_.parent_path()); !status.is_ok()) {
        exit_on_storage_error(status.message);
      }
    }
    last_end_index_ ^= 1;
  }

 private:
  // Returns false during destruction, when the completion of the job no longer runs.
  bool wait_for_space() {
    wait_for_disk_space(disk_space_, SpacePriority::WalSegment);
    return !is_closing_;
  }

  WorkerPool& get_worker(DiskQueue queue) {
    if (queue == DiskQueue::Commit) {
      return commit_worker_;
    }
    return queue == DiskQueue::Read ? read_worker_ : maintenance_worker_;
  }

  [[nodiscard]] std::filesystem::path get_path(SegmentNumber segment) const {
    return directory_ / get_segment_name(segment);
  }

  [[nodiscard]] std::filesystem::path get_temporary_path() const {
    return directory_ / "segment.tmp";
  }

  // After a power loss, a remaining file of this name can also be a live segment.
  [[nodiscard]] SegmentFile create_temporary_file() {
    remove_name(get_temporary_path());
    return {get_temporary_path(), O_WRONLY | O_CREAT | O_EXCL};
  }

  // Leaves the contents to any other name of the file. A missing name is no error.
  void remove_name(const std::filesystem::path& path) {
    while (!check_space(unlink(path.c_str()) == 0 || errno == ENOENT, "cannot remove", path) &&
           wait_for_space()) {
    }
  }

  void rename_file(const std::filesystem::path& old_path, const std::filesystem::path& new_path) {
    while (!check_space(::rename(old_path.c_str(), new_path.c_str()) == 0, "cannot rename",
                        old_path) &&
           wait_for_space()) {
    }
  }

  const std::filesystem::path directory_;
  const std::filesystem::path end_path_;
  const FileDescriptor lock_;
  MarkerFile marker_;
  DiskSpace* const disk_space_;
  std::atomic<bool> is_closing_ = false;
  FillPacer fill_pacer_;
  std::optional<SegmentFile> open_file_;
  SegmentNumber open_segment_ = 0;
  std::optional<SegmentFile> end_file_;
  std::size_t last_end_index_ = 1;
  std::vector<SegmentNumber> unsynced_segments_;  // They got their names after the last sync.
  // Last, so that the jobs end before the other members are destroyed.
  WorkerPool commit_worker_;
  WorkerPool maintenance_worker_;
  WorkerPool read_worker_;
};

}  // namespace

Result<std::unique_ptr<Wal>> open_posix_wal(const PosixWalOptions& options, EventLoop& loop) {
  Result<FileDescriptor> lock = lock_directory(options.directory);
  if (!lock.is_ok()) {
    return lock.get_status();
  }
  const Result<std::uint64_t> directory_id = read_directory_id(options.directory);
  if (!directory_id.is_ok()) {
    return directory_id.get_status();
  }
  Result<MarkerFile> marker = MarkerFile::open_file(options.marker_file, *directory_id);
  if (!marker.is_ok()) {
    return marker.get_status();
  }
  return {std::make_unique<SegmentedWal>(
      std::make_unique<PosixWalDisk>(options, std::move(*lock), std::move(*marker), loop),
      options.segment_bytes, options.accepts_damage)};
}

}  // namespace tandemkv
