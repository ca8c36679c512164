#include "store/posix/table_layout.h"

#include <algorithm>
#include <array>
#include <span>
#include <string>

#include "store/store_keys.h"

namespace tandemkv {
namespace {

const std::string groups_property = "tandemkv.groups";
const std::string metadata_offset_property = "tandemkv.metadata_offset";
// Data format 2 has these two instead, except in a file with a range deletion.
const std::string first_key_property = "tandemkv.first_key";
const std::string last_key_property = "tandemkv.last_key";

// groups_property is a sorted array of these.
struct StoredGroup {
  std::array<char, generation_prefix_bytes> bytes{};
  std::uint8_t size = 0;

  [[nodiscard]] std::string_view get_view() const { return {bytes.data(), size}; }
};

std::string_view get_group(std::string_view key) { return key.substr(0, generation_prefix_bytes); }

std::span<const StoredGroup> parse_groups(const std::string& property) {
  return {reinterpret_cast<const StoredGroup*>(property.data()),
          property.size() / sizeof(StoredGroup)};
}

class GroupCollector final : public rocksdb::TablePropertiesCollector {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.Groups.1"; }
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             std::uint64_t file_size) override {
    const std::string_view group = get_group(key.ToStringView());
    if (type != rocksdb::kEntryRangeDeletion &&
        (groups_.empty() || groups_.back().get_view() != group)) {
      StoredGroup& stored = groups_.emplace_back();
      stored.size = group.copy(stored.bytes.data(), group.size());
      if (metadata_offset_.empty() && group.starts_with(metadata_prefix)) {
        metadata_offset_ = std::to_string(file_size);
      }
    }
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    (*properties)[groups_property].assign(reinterpret_cast<const char*>(groups_.data()),
                                          groups_.size() * sizeof(StoredGroup));
    if (!metadata_offset_.empty()) {
      (*properties)[metadata_offset_property] = metadata_offset_;
    }
    return {};
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }

 private:
  std::vector<StoredGroup> groups_;
  std::string metadata_offset_;
};

class GroupCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.Groups.1"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new GroupCollector;
  }
};

class GroupBlockPolicy final : public rocksdb::FlushBlockPolicy {
 public:
  explicit GroupBlockPolicy(rocksdb::FlushBlockPolicy* size_policy) : size_policy_(size_policy) {}

  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    const std::string_view group = get_group(key.ToStringView());
    if (group == group_) {
      return size_policy_->Update(key, value);
    }
    const bool is_first_key = group_.empty();
    group_ = group;
    return !is_first_key;
  }

 private:
  const std::unique_ptr<rocksdb::FlushBlockPolicy> size_policy_;
  std::string group_;
};

class GroupBlockPolicyFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.GroupBlocks.1"; }
  [[nodiscard]] rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& block) const override {
    return new GroupBlockPolicy(
        rocksdb::FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block));
  }
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_group_block_policy() {
  return std::make_shared<GroupBlockPolicyFactory>();
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_group_collector() {
  return std::make_shared<GroupCollectorFactory>();
}

bool has_group_list(const rocksdb::TableProperties& table) {
  return table.user_collected_properties.contains(groups_property);
}

bool may_overlap(const rocksdb::TableProperties& table, const KeyRange& range) {
  const rocksdb::UserCollectedProperties& properties = table.user_collected_properties;
  if (const auto property = properties.find(groups_property); property != properties.end()) {
    const std::span<const StoredGroup> groups = parse_groups(property->second);
    const auto group =
        std::ranges::lower_bound(groups, get_group(range.begin), {}, &StoredGroup::get_view);
    return group != groups.end() && group->get_view() < range.end;
  }
  if (const std::optional<KeyOwner> owner = find_key_owner(range.begin);
      owner && owner->generation > max_format_2_generation) {
    return false;
  }
  const auto first_key = properties.find(first_key_property);
  return first_key == properties.end() ||
         (first_key->second < range.end && properties.at(last_key_property) >= range.begin);
}

std::uint64_t get_tail_offset(const rocksdb::TableProperties& table) {
  const auto property = table.user_collected_properties.find(metadata_offset_property);
  return property == table.user_collected_properties.end() ? table.data_size
                                                           : std::stoull(property->second);
}

std::uint32_t get_highest_generation(const rocksdb::TableProperties& table) {
  std::uint32_t generation = max_format_2_generation;
  if (has_group_list(table)) {
    for (const StoredGroup& group :
         parse_groups(table.user_collected_properties.at(groups_property))) {
      if (const std::optional<KeyOwner> owner = find_key_owner(group.get_view())) {
        generation = std::max(generation, owner->generation.value_or(0));
      }
    }
  }
  return generation;
}

}  // namespace tandemkv
