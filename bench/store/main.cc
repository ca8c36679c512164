// Measures the record store alone, through RecordStore: its write rate, what it costs the disk and
// the CPU, its delay of a log's syncs on the same disk, and cold loads. See docs/performance.md.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <random>
#include <stdexcept>
#include <thread>
#include <vector>

#include "common/memory_plan.h"
#include "runtime/file_descriptor.h"
#include "store/posix/table_store.h"
#include "store/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

struct Options {
  fs::path directory;
  std::string workload = "accounts";
  std::uint32_t shard_count = 1;
  std::uint64_t record_count = 210'000;
  std::size_t memory_mebibytes = 4096;
  bool is_load_sorted = false;
  double megabytes_per_second = 0;
  double write_time_share = 0.8;
  double warmup_seconds = 30;
  double seconds = 60;
  std::size_t login_count = 5000;
};

double get_seconds() {
  return Seconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::string format_latencies(std::vector<double> seconds) {
  std::ranges::sort(seconds);
  const auto get_milliseconds = [&](std::size_t permille) {
    return seconds.empty() ? 0 : 1e3 * seconds[(seconds.size() - 1) * permille / 1000];
  };
  return fmt::format("p50 {:.2f} p99 {:.2f} p99.9 {:.2f} max {:.1f} ms", get_milliseconds(500),
                     get_milliseconds(990), get_milliseconds(999), get_milliseconds(1000));
}

// The counters of the whole block device, which are 0 for a file system without one.
struct DeviceCounters {
  explicit DeviceCounters(const fs::path& directory) {
    struct stat attributes = {};
    stat(directory.c_str(), &attributes);
    std::ifstream file(fmt::format("/sys/dev/block/{}:{}/stat", major(attributes.st_dev),
                                   minor(attributes.st_dev)));
    std::vector<double> fields(std::istream_iterator<double>(file), {});
    fields.resize(17);
    read_bytes = 512 * fields[2];
    written_bytes = 512 * fields[6];
    discarded_bytes = 512 * fields[13];
  }

  double read_bytes, written_bytes, discarded_bytes;
};

double read_cpu_seconds(std::string_view thread_name_prefix) {
  double nanoseconds = 0;
  for (const fs::directory_entry& task : fs::directory_iterator("/proc/self/task")) {
    std::string name;
    double task_nanoseconds = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> task_nanoseconds;
    nanoseconds += name.starts_with(thread_name_prefix) ? task_nanoseconds : 0;
  }
  return nanoseconds / 1e9;
}

// Sums an item of /proc/PID/io over the threads that load records.
double read_load_counter(std::string_view counter_name) {
  double total = 0;
  for (const fs::directory_entry& task : fs::directory_iterator("/proc/self/task")) {
    std::string thread_name;
    std::ifstream(task.path() / "comm") >> thread_name;
    std::ifstream counters(task.path() / "io");
    double value = 0;
    for (std::string name; counters >> name >> value;) {
      total += thread_name == "store-load" && name == counter_name ? value : 0;
    }
  }
  return total;
}

// Overwrites a file synchronously once per millisecond, as the WAL does.
class SyncProbe {
 public:
  static constexpr std::size_t write_bytes = 16 * kibibyte;

  explicit SyncProbe(const fs::path& path)
      : file_(open(path.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    fcntl(file_.get_number(), F_SETFL, O_DIRECT);
    for (std::size_t index = 0; index < block_count; ++index) {
      write_block(index);
    }
    thread_ = std::jthread([this](const std::stop_token& stop) { run_writes(stop); });
  }

  std::vector<double> take_latencies() {
    thread_ = {};
    return std::move(latencies_);
  }
  // Call after take_latencies.
  [[nodiscard]] double get_written_bytes() const {
    return static_cast<double>(write_count_ * write_bytes);
  }

 private:
  static constexpr std::size_t block_count = 256;

  void write_block(std::size_t index) {
    alignas(4096) static const std::array<char, write_bytes> block = {1};
    if (pwrite(file_.get_number(), block.data(), block.size(),
               static_cast<off_t>(index % block_count * write_bytes)) < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write the probe's file");
    }
  }

  // A write serves all arrivals before its start, so a stall counts once per millisecond.
  void run_writes(const std::stop_token& stop) {
    for (double arrival_time = get_seconds(); !stop.stop_requested();) {
      std::this_thread::sleep_for(Seconds(arrival_time - get_seconds()));
      const double start_time = get_seconds();
      write_block(write_count_++);
      for (const double end_time = get_seconds(); arrival_time <= start_time;
           arrival_time += 1e-3) {
        latencies_.push_back(end_time - arrival_time);
      }
    }
  }

  FileDescriptor file_;
  std::size_t write_count_ = 0;
  std::vector<double> latencies_;
  std::jthread thread_;
};

// Generates cells shard by shard, as checkpoints do, and counts the live bytes.
class CellGenerator {
 public:
  explicit CellGenerator(const Options& options)
      : options_(options),
        fields_(options.workload == "accounts" ? account_fields : player_fields),
        shard_record_count_(options.record_count / options.shard_count),
        cell_sizes_(options.record_count) {
    std::ranges::generate(random_bytes_, [&] { return static_cast<char>(random_()); });
  }

  // Returns false once all records are loaded.
  bool append_new_record(ByteBuffer& pairs) {
    if (loaded_count_ == shard_record_count_ * options_.shard_count) {
      return false;
    }
    constexpr std::uint64_t prime = 1'000'000'007;
    const std::uint64_t record =
        loaded_count_ / shard_record_count_ * shard_record_count_ +
        loaded_count_ * (options_.is_load_sorted ? 1 : prime) % shard_record_count_;
    ++loaded_count_;
    for (std::size_t field = 0; field < fields_.size(); ++field) {
      if (!fields_[field].is_initially_absent) {
        append_cell(record, field, pairs);
      }
    }
    return true;
  }

  void append_overwrite(ByteBuffer& pairs) {
    const std::uint64_t shard =
        cell_count_ * options_.shard_count / cells_per_checkpoint % options_.shard_count;
    std::size_t field = 0;
    for (auto draw = static_cast<int>(random_() % 1000); (draw -= fields_[field].permille) >= 0;) {
      ++field;
    }
    append_cell(shard * shard_record_count_ + random_() % shard_record_count_, field, pairs);
  }

  KeyRange draw_record_range() {
    const std::uint64_t record = random_() % loaded_count_;
    std::string prefix;
    append_record_prefix(prefix, get_shard_prefix(record), get_key(record));
    return get_prefix_range(prefix);
  }

  [[nodiscard]] double get_live_bytes() const { return live_bytes_; }
  [[nodiscard]] double get_cell_count() const { return static_cast<double>(cell_count_); }

 private:
  struct Field {
    std::string_view name;
    std::uint32_t min_bytes;
    std::uint32_t max_bytes;
    int permille;  // Of the overwrites.
    bool is_initially_absent;
  };
  using Fields = std::array<Field, 4>;

  // After workloads/cold_logins.toml and workloads/peak.toml.
  static constexpr Fields account_fields = {{{"fposition", 20, 64, 400},
                                             {"fprofile", 1000, 1000, 100},
                                             {"fquests", 2000, 8000, 200},
                                             {"fsave", 10'000, 50'000, 300}}};
  static constexpr Fields player_fields = {{{"fappearance", 64, 1000, 100},
                                            {"fexperience", 4, 8, 198},
                                            {"fposition", 20, 64, 700},
                                            {"fsave", 10'000, 60'000, 2, true}}};
  static constexpr std::uint64_t cells_per_checkpoint = 4'000'000;

  static std::string get_key(std::uint64_t record) { return fmt::format("account:{:09}", record); }
  [[nodiscard]] std::string get_shard_prefix(std::uint64_t record) const {
    return get_generation_prefix(static_cast<ShardId>(record / shard_record_count_), 1);
  }

  void append_cell(std::uint64_t record, std::size_t field_index, ByteBuffer& pairs) {
    const Field& field = fields_[field_index];
    const std::size_t old_size = pairs.get_size();
    append_cell_pairs(
        pairs, get_shard_prefix(record), get_key(record), field.name,
        std::string_view(random_bytes_)
            .substr(random_() % (random_bytes_.size() - field.max_bytes),
                    field.min_bytes + random_() % (field.max_bytes - field.min_bytes + 1)));
    const auto size = static_cast<std::uint32_t>(pairs.get_size() - old_size);
    live_bytes_ += size;
    live_bytes_ -= std::exchange(cell_sizes_[record][field_index], size);
    ++cell_count_;
  }

  const Options& options_;
  const Fields& fields_;
  const std::uint64_t shard_record_count_;
  std::mt19937_64 random_;
  std::string random_bytes_ = std::string(16 * mebibyte, '\0');
  std::vector<std::array<std::uint32_t, 4>> cell_sizes_;
  std::uint64_t loaded_count_ = 0;
  std::uint64_t cell_count_ = 0;
  double live_bytes_ = 0;
};

class StoreBenchmark {
 public:
  explicit StoreBenchmark(const Options& options) : options_(options), cells_(options) {}

  void run_phases() {
    open_store();
    measure_writes("load", 0, INFINITY,
                   [&](ByteBuffer& pairs) { return cells_.append_new_record(pairs); });
    const auto append_overwrite = [&](ByteBuffer& pairs) {
      cells_.append_overwrite(pairs);
      return true;
    };
    const double rate = options_.megabytes_per_second * 1e6;
    measure_writes("warm-up", rate, options_.warmup_seconds, append_overwrite);
    measure_writes("overwrite", rate, options_.seconds, append_overwrite);
    if (options_.login_count > 0) {
      measure_logins();
      measure_scans();
    }
  }

 private:
  void open_store() {
    auto store = open_table_store({.directory = store_directory_,
                                   .index_cache_bytes = MemoryPlan(settings_).index_cache_bytes},
                                  loop_);
    if (!store.is_ok()) {
      throw std::runtime_error(store.get_status().message);
    }
    store_ = std::move(*store);
  }

  void wait_until(const auto& is_done) {
    while (!is_done()) {
      loop_.run_iteration(1ms);
    }
  }

  void sample_files() {
    double byte_count = 0;
    std::size_t file_count = 0;
    for (const fs::directory_entry& entry : fs::directory_iterator(store_directory_)) {
      if (struct stat attributes = {}; stat(entry.path().c_str(), &attributes) == 0) {
        byte_count += 512 * static_cast<double>(attributes.st_blocks);
        ++file_count;
      }
    }
    max_file_count_ = std::max(max_file_count_, file_count);
    max_disk_bytes_ = std::max(max_disk_bytes_, byte_count);
  }

  // Keeps two batches outstanding if bytes_per_second is 0. Returns the bytes of all.
  double write_batches(double bytes_per_second, double seconds, const auto& append_cells) {
    const double start_time = get_seconds();
    double byte_count = 0;
    double sample_time = start_time;
    int pending_count = 0;
    for (bool has_more = true; has_more && get_seconds() < start_time + seconds;) {
      StoreBatch batch;
      batch.pairs.reserve_tail(settings_.checkpoint_batch_bytes + mebibyte);
      while (has_more && batch.pairs.get_size() < settings_.checkpoint_batch_bytes) {
        has_more = append_cells(batch.pairs);
      }
      encode_fields(batch.pairs, StorePair{node_metadata_key, "cursor"});
      const auto batch_bytes = static_cast<double>(batch.pairs.get_size());
      const double due_time =
          start_time + (bytes_per_second > 0 ? byte_count / bytes_per_second : 0);
      if (bytes_per_second > 0) {
        batch.write_duration = duration_cast<Duration>(Seconds(batch_bytes / bytes_per_second) *
                                                       options_.write_time_share);
      }
      wait_until([&] { return pending_count < 2 && get_seconds() >= due_time; });
      byte_count += batch_bytes;
      ++pending_count;
      store_->write_batch(std::move(batch), [&] { --pending_count; });
      if (get_seconds() > sample_time) {
        sample_files();
        sample_time = get_seconds() + 0.5;
      }
    }
    wait_until([&] { return pending_count == 0; });
    sample_files();
    return byte_count;
  }

  void measure_writes(std::string_view phase, double bytes_per_second, double seconds,
                      const auto& append_cells) {
    max_file_count_ = 0;
    max_disk_bytes_ = 0;
    SyncProbe probe(options_.directory / "probe");
    const DeviceCounters start(options_.directory);
    const double start_time = get_seconds();
    const double start_cpu_seconds = read_cpu_seconds("store-");
    const double start_cell_count = cells_.get_cell_count();
    const double bytes = write_batches(bytes_per_second, seconds, append_cells);
    const double cpu_seconds = read_cpu_seconds("store-") - start_cpu_seconds;
    const std::string latencies = format_latencies(probe.take_latencies());
    const DeviceCounters end(options_.directory);
    fmt::print(
        "{}: {:.0f} MB at {:.1f} MB/s; per byte {:.2f} written, {:.2f} read, {:.2f} discarded, "
        "{:.2f} ns; {:.2f} us per cell; up to {} files and {:.2f} times the data; log syncs {}\n",
        phase, bytes / 1e6, bytes / 1e6 / (get_seconds() - start_time),
        (end.written_bytes - start.written_bytes - probe.get_written_bytes()) / bytes,
        (end.read_bytes - start.read_bytes) / bytes,
        (end.discarded_bytes - start.discarded_bytes) / bytes, 1e9 * cpu_seconds / bytes,
        1e6 * cpu_seconds / (cells_.get_cell_count() - start_cell_count), max_file_count_,
        max_disk_bytes_ / cells_.get_live_bytes(), latencies);
    std::fflush(stdout);
  }

  // With a cold page cache, 5 s after a restart.
  void measure_logins() {
    store_.reset();
    for (const fs::directory_entry& entry : fs::directory_iterator(store_directory_)) {
      const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
      posix_fadvise(file.get_number(), 0, 0, POSIX_FADV_DONTNEED);
    }
    open_store();
    std::this_thread::sleep_for(5s);
    const double start_cpu_seconds = read_cpu_seconds("store-load");
    std::vector<double> latencies;
    for (std::size_t index = 0; index < options_.login_count; ++index) {
      store_->load_cells(cells_.draw_record_range(), SIZE_MAX,
                         [&, start_time = get_seconds()](const Result<ScanResult>& result) {
                           if (!result.is_ok() || result->pairs.is_empty()) {
                             throw std::runtime_error("a login has found no record");
                           }
                           latencies.push_back(get_seconds() - start_time);
                         });
      wait_until([&] { return latencies.size() > index; });
    }
    const auto count = static_cast<double>(options_.login_count);
    fmt::print("logins: {:.2f} reads, {:.0f} KB and {:.0f} us each; {}\n",
               read_load_counter("syscr:") / count, read_load_counter("read_bytes:") / count / 1e3,
               1e6 * (read_cpu_seconds("store-load") - start_cpu_seconds) / count,
               format_latencies(latencies));
  }

  // A rebuild scans the current state, and a backup or a scrub a snapshot.
  void measure_scans() {
    KeyRange range{std::string(1, '\0'), std::string(metadata_prefix)};
    std::shared_ptr<const StoreSnapshot> snapshot;
    store_->open_snapshot(range, [&](auto opened) { snapshot = std::move(opened); });
    wait_until([&] { return snapshot != nullptr; });
    for (const bool is_frozen : {false, true}) {
      const double start_time = get_seconds();
      const double start_cpu_seconds = read_cpu_seconds("store-scan");
      double bytes = 0;
      while (bytes < cells_.get_live_bytes() / 8) {
        bool is_done = false;
        store_->scan_range(range, 256 * kibibyte, is_frozen ? snapshot : nullptr,
                           [&](const Result<ScanResult>& result) {
                             bytes += static_cast<double>(result->pairs.get_size());
                             range.begin = result->next_key;
                             is_done = true;
                           });
        wait_until([&] { return is_done; });
      }
      fmt::print("{} scan: {:.0f} MB/s, {:.2f} ns per byte\n", is_frozen ? "snapshot" : "current",
                 bytes / 1e6 / (get_seconds() - start_time),
                 1e9 * (read_cpu_seconds("store-scan") - start_cpu_seconds) / bytes);
    }
  }

  const Options& options_;
  const fs::path store_directory_ = options_.directory / "store";
  const Settings settings_{.memory_bytes = options_.memory_mebibytes * mebibyte};
  CellGenerator cells_;
  EventLoop loop_;
  std::unique_ptr<RecordStore> store_;
  std::size_t max_file_count_ = 0;
  double max_disk_bytes_ = 0;
};

int run_program(int argument_count, char** arguments) {
  Options options;
  CLI::App program("Measures the record store alone. The defaults are one replica of 7.5 GB.");
  program.option_defaults()->always_capture_default();
  program.add_option("directory", options.directory, "It is created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  program.add_option("--workload", options.workload, "Records of 36 KB, or those of the main job")
      ->check(CLI::IsMember({"accounts", "players"}));
  program.add_option("--shards", options.shard_count)->check(CLI::Range(1, 4096));
  program.add_option("--records", options.record_count)->check(CLI::Range(4096, 1'000'000'000));
  program
      .add_option("--memory-mib", options.memory_mebibytes,
                  "The node's memory, which sets the sizes of batches and of the index cache")
      ->check(CLI::Range(256, 1 << 20));
  program.add_flag("--sorted-load", options.is_load_sorted,
                   "Loads in key order, as a rebuild does");
  program
      .add_option("--rate", options.megabytes_per_second, "MB/s of overwrites, or 0 for no limit")
      ->check(CLI::NonNegativeNumber);
  program
      .add_option("--write-time-share", options.write_time_share,
                  "With --rate, a batch is spread over this share of the time until the next")
      ->check(CLI::Range(0.0, 1.0));
  program.add_option("--warmup-seconds", options.warmup_seconds)->check(CLI::PositiveNumber);
  program.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  program.add_option("--logins", options.login_count,
                     "Cold loads at the end, or 0 to skip all reads");
  CLI11_PARSE(program, argument_count, arguments);
  create_directories(options.directory);
  StoreBenchmark(options).run_phases();
  remove_all(options.directory);
  return 0;
}

}  // namespace
}  // namespace tandemkv

int main(int argument_count, char** arguments) {
  try {
    return tandemkv::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
