#include "simulator/storage/simulated_files.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace tandemkv {
namespace {

constexpr std::size_t torn_block_bytes = 64;

std::error_code get_full_disk_error() {
  return std::make_error_code(std::errc::no_space_on_device);
}

void apply_change(const SimulatedFiles::Change& change, std::string& contents) {
  const auto& [offset, bytes] = change;
  contents.resize(bytes.empty() ? offset : std::max(contents.size(), offset + bytes.size()));
  contents.replace(offset, bytes.size(), bytes);
}

// A torn write keeps, drops or garbles each of its blocks.
void apply_some_changes(SimulatedFiles::Inode& inode, std::mt19937_64& random) {
  for (const SimulatedFiles::Change& change : std::exchange(inode.unsynced_changes, {})) {
    const std::uint64_t outcome = random() % 3;
    if (outcome == 0) {
      apply_change(change, inode.synced_contents);
    }
    for (std::size_t offset = 0; outcome == 1 && offset < change.bytes.size();
         offset += torn_block_bytes) {
      std::string block = change.bytes.substr(offset, torn_block_bytes);
      if (random() % 8 == 0) {
        std::ranges::generate(block, [&] { return static_cast<char>(random()); });
      }
      if (random() % 4 > 0) {
        apply_change({change.offset + offset, std::move(block)}, inode.synced_contents);
      }
    }
  }
}

struct DirectoryContext : SimulatedDirectoryOptions {
  SimulatedFiles& files;
  std::mt19937_64& random;
};

class SimulatedFile final : public StoreFile {
 public:
  SimulatedFile(const DirectoryContext& context, std::uint64_t inode)
      : context_(context), inode_(inode) {}

  std::error_code read_bytes(std::uint64_t offset, std::span<char>& buffer) override {
    const std::string& contents = get_inode().contents;
    buffer = buffer.first(
        contents.copy(buffer.data(), buffer.size(), std::min(offset, contents.size())));
    return {};
  }

  std::error_code write_bytes(std::uint64_t offset, std::string_view bytes) override {
    const bool has_space = context_.begin_change();
    if (bytes = bytes.substr(0, has_space ? SIZE_MAX : context_.random() % (bytes.size() + 1));
        !bytes.empty()) {
      add_change({offset, std::string(bytes)});
    }
    return has_space ? std::error_code() : get_full_disk_error();
  }

  std::error_code sync_data() override {
    if (!context_.begin_change()) {
      apply_some_changes(get_inode(), context_.random);
      return get_full_disk_error();
    }
    for (const SimulatedFiles::Change& change : std::exchange(get_inode().unsynced_changes, {})) {
      apply_change(change, get_inode().synced_contents);
    }
    return {};
  }

  std::error_code truncate_file(std::uint64_t byte_count) override {
    if (!context_.begin_change()) {
      return get_full_disk_error();
    }
    add_change({byte_count});
    return {};
  }

  [[nodiscard]] std::uint64_t get_size() const override { return get_inode().contents.size(); }

 private:
  [[nodiscard]] SimulatedFiles::Inode& get_inode() const {
    return context_.files.inodes.at(inode_);
  }
  void add_change(SimulatedFiles::Change change) const {
    apply_change(get_inode().unsynced_changes.emplace_back(std::move(change)),
                 get_inode().contents);
  }

  const DirectoryContext& context_;
  const std::uint64_t inode_;
};

class SimulatedDirectory final : public StoreDirectory {
 public:
  explicit SimulatedDirectory(DirectoryContext context)
      : StoreDirectory("store"), context_(std::move(context)), files_(context_.files) {}

  std::error_code open_file(const std::string& name, FileMode mode,
                            std::unique_ptr<StoreFile>& file) override {
    if (!files_.entries.contains(name)) {
      if (mode == FileMode::Read || mode == FileMode::DirectRead) {
        return std::make_error_code(std::errc::no_such_file_or_directory);
      }
      if (!context_.begin_change()) {
        return get_full_disk_error();
      }
      files_.inodes[files_.entries[name] = ++files_.inode_count] = {};
      files_.unsynced_names.push_back(name);
    }
    file = std::make_unique<SimulatedFile>(context_, files_.entries.at(name));
    return {};
  }

  std::error_code rename_file(const std::string& name, const std::string& new_name) override {
    if (!context_.begin_change()) {
      return get_full_disk_error();
    }
    unlink_file(new_name);
    files_.entries[new_name] = files_.entries.at(name);
    files_.entries.erase(name);
    files_.unsynced_names.push_back(name);
    return {};
  }

  std::error_code remove_file(const std::string& name) override {
    if (!context_.begin_change()) {
      return get_full_disk_error();
    }
    unlink_file(name);
    return {};
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    for (const auto& [name, inode] : files_.entries) {
      names.push_back(name);
    }
    return names;
  }

  std::uint64_t get_reusable_bytes(const std::string& name) override {
    const auto entry = files_.entries.find(name);
    return entry != files_.entries.end() ? files_.inodes.at(entry->second).contents.size() : 0;
  }

  DiskBudget get_disk_budget() override { return context_.disk_budget; }
  bool release_reserve(SpacePriority /*priority*/) override { return context_.random() % 2 == 0; }
  void wait_for_space() override {}

 private:
  void unlink_file(const std::string& name) {
    if (const auto entry = files_.entries.extract(name)) {
      files_.unlinked_inodes.push_back(entry.mapped());
    }
    files_.unsynced_names.push_back(name);
  }

  std::error_code sync_directory() override {
    if (!context_.begin_change()) {
      return get_full_disk_error();
    }
    for (const std::string& name : std::exchange(files_.unsynced_names, {})) {
      files_.synced_entries.erase(name);
      if (const auto entry = files_.entries.find(name); entry != files_.entries.end()) {
        files_.synced_entries.insert(*entry);
      }
    }
    for (const std::uint64_t inode : std::exchange(files_.unlinked_inodes, {})) {
      files_.inodes.erase(inode);
    }
    return {};
  }

  void stop_process(const std::string& message) override {
    CHECK_INVARIANT(false, "the table store has stopped: {}", message);
  }

  const DirectoryContext context_;
  SimulatedFiles& files_;
};

}  // namespace

void SimulatedFiles::lose_power(std::mt19937_64& random) {
  for (auto& [number, inode] : inodes) {
    apply_some_changes(inode, random);
  }
  Entries names = entries;
  names.insert(synced_entries.begin(), synced_entries.end());
  SimulatedFiles survivors;
  for (const auto& [name, ignored_inode] : names) {
    if (const Entries& source = random() % 2 == 0 ? entries : synced_entries;
        source.contains(name)) {
      const std::string& contents = inodes.at(source.at(name)).synced_contents;
      survivors.inodes[survivors.entries[name] = ++survivors.inode_count] = {contents, contents};
    }
  }
  survivors.synced_entries = survivors.entries;
  *this = std::move(survivors);
}

std::unique_ptr<StoreDirectory> make_simulated_directory(SimulatedFiles& files,
                                                         std::mt19937_64& random,
                                                         SimulatedDirectoryOptions options) {
  return std::make_unique<SimulatedDirectory>(DirectoryContext{std::move(options), files, random});
}

}  // namespace tandemkv
