#pragma once

#include <chrono>
#include <string>
#include <type_traits>
#include <utility>

#include "archive/catalog/archive_catalog.h"

namespace tandemkv {

// What a process has seen of a sequence earlier than this may have been pruned since. The absence
// of a number then does not show that it is the next.
inline constexpr std::chrono::seconds max_observation_age(10);

// Keeps the index of the last object of a sequence. It avoids listings, which are slow and dear.
template <typename Index>
class SequenceFollower {
 public:
  SequenceFollower(ArchiveCatalog& catalog, std::string_view directory)
      : catalog_(catalog), directory_(directory) {}

  [[nodiscard]] const NumberedIndex<Index>& get_last() const { return last_; }

  // True if the next number can only be absent because it is the next.
  [[nodiscard]] bool is_recent() const { return std::chrono::steady_clock::now() <= expiry_time_; }
  void expire_observation() { expiry_time_ = {}; }

  // CB15: creates the object after the last one that it has seen, if the store still has that one.
  // If not, or if the next exists, it reads the last one again. Call it only if is_recent().
  Status create_next_object(Index index, std::string_view blocks = {}) {
    const auto start_time = std::chrono::steady_clock::now();
    const std::string name = make_numbered_name(directory_, last_.number + 1);
    const Result<bool> has_last =
        last_.number == 0
            ? true
            : catalog_.has_object(make_numbered_name(directory_, last_.number), last_.index);
    if (!has_last.is_ok() || !*has_last) {
      expire_observation();
      return has_last.is_ok() ? read_new_objects() : has_last.get_status();
    }
    const Result<bool> is_created = last_.number == 0 ? catalog_.create_object(name, index, blocks)
                                                      : catalog_.write_object(name, index, blocks);
    if (!is_created.is_ok() || !*is_created) {
      return is_created.is_ok() ? read_new_objects() : is_created.get_status();
    }
    if (!is_recent()) {
      return check_late_creation(last_.number + 1);
    }
    last_ = {last_.number + 1, std::move(index)};
    expiry_time_ = start_time + max_observation_age;
    return {};
  }

  Status read_new_objects() {
    const auto start_time = std::chrono::steady_clock::now();
    if (!is_recent()) {
      Result<NumberedIndex<Index>> last = catalog_.read_last_index<Index>(directory_);
      if (Status status = last.is_ok() ? catalog_.check_identity() : last.get_status();
          !status.is_ok()) {
        return status;
      }
      last_ = std::move(*last);
      expiry_time_ = start_time + max_observation_age;
    }
    while (true) {
      auto next = catalog_.find_object<Index>(make_numbered_name(directory_, last_.number + 1));
      if (!next.is_ok() || !*next) {
        return next.get_status();
      }
      last_ = {last_.number + 1, std::move((*next)->index)};
      expiry_time_ = start_time + max_observation_age;
    }
  }

 private:
  // The process was paused, so a pruning may have deleted the number and what its object names.
  Status check_late_creation(std::uint64_t number) {
    const Status status = read_new_objects();
    const Result<std::uint64_t> first_number =
        status.is_ok() ? catalog_.find_first_number(directory_) : status;
    // Segment 1 is the first without any pruning too, and cuts need it after a repartitioning.
    const bool may_be_needed = std::is_same_v<Index, SegmentIndex> && number == 1;
    if (first_number.is_ok() && *first_number == number && last_.number > number &&
        !may_be_needed) {
      return catalog_.get_store().delete_object(make_numbered_name(directory_, number));
    }
    return first_number.get_status();
  }

  ArchiveCatalog& catalog_;
  const std::string directory_;
  NumberedIndex<Index> last_;
  std::chrono::steady_clock::time_point expiry_time_;
};

}  // namespace tandemkv
