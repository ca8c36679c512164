#include "gateway/write_history.h"

#include <algorithm>

#include "gateway/client_library.h"

namespace tandemkv::gateway {

bool WriteHistory::may_contain(Fingerprint fingerprint) const {
  return !is_loaded() || (overflow_count > 0 && fingerprint == overflow_fingerprint) ||
         std::find(fingerprints.begin(), fingerprints.end(), fingerprint) != fingerprints.end();
}

Instant WriteHistory::get_expiry_time() const {
  if (state == DeliveryState::Pending && !is_remote) {
    return Instant::max();
  }
  const bool is_long = state != DeliveryState::Closed && find_client_library(library_name).resends;
  return std::min(max_expiry_time,
                  change_time + (is_long ? long_history_lifetime : short_history_lifetime));
}

void WriteHistory::append_write(Fingerprint fingerprint) {
  if (get_write_count() == max_write_count) {
    if (overflow_count++ == 0) {
      overflow_fingerprint = fingerprints.front();
    }
    fingerprints.pop_front();
    ++first_index;
  }
  fingerprints.push_back(fingerprint);
  ++end_index;
}

InlineWrites WriteHistory::copy_writes_from(std::uint64_t index) const {
  const auto count =
      static_cast<std::ptrdiff_t>(end_index - std::clamp(index, first_index, end_index));
  return {first_index, end_index, {fingerprints.end() - count, fingerprints.end()}};
}

void WriteHistory::merge_writes(const InlineWrites& writes) {
  if (writes.end_index <= end_index || writes.first_index > writes.end_index) {
    return;
  }
  const auto new_count = static_cast<std::ptrdiff_t>(
      std::min<std::uint64_t>(writes.end_index - end_index, writes.fingerprints.size()));
  fingerprints.insert(fingerprints.end(), writes.fingerprints.end() - new_count,
                      writes.fingerprints.end());
  end_index = writes.end_index;
  if (writes.first_index > first_index) {
    first_index = writes.first_index;
    overflow_count = get_write_count() == max_write_count ? overflow_count + new_count : 0;
  }
  while (fingerprints.size() > get_write_count()) {
    fingerprints.pop_front();
  }
}

void WriteHistory::remove_writes_before(std::uint64_t index) {
  for (; first_index < std::min(index, end_index); ++first_index) {
    fingerprints.pop_front();
    overflow_count = 0;
  }
}

void WriteHistory::remove_writes_from(std::uint64_t index) {
  end_index = std::clamp(index, first_index, end_index);
  fingerprints.resize(get_write_count());
}

void WriteHistory::remove_all_writes() {
  fingerprints.clear();
  overflow_count = 0;
  // A short history that starts at a chunk boundary is stored in its header alone.
  end_index = (end_index + chunk_size - 1) / chunk_size * chunk_size;
  first_index = end_index;
}

}  // namespace tandemkv::gateway
