#include "gateway/reconnect_tracker.h"

namespace tandemkv::gateway {

ReconnectTracker::FlushNumber ReconnectTracker::begin_flush(Identity identity) {
  flushes_.emplace(identity, ++last_flush_number_);
  return last_flush_number_;
}

bool ReconnectTracker::has_flush(Identity identity, FlushNumber max_number) const {
  return flushes_.lower_bound({identity, 0}) != flushes_.upper_bound({identity, max_number});
}

void ReconnectTracker::add_notice(Identity identity, std::string error) {
  notices_.add_entry(identity, std::move(error), clock_.get_time());
}

std::optional<std::string> ReconnectTracker::take_notice(Identity identity) {
  return notices_.take_entry(identity, clock_.get_time());
}

void ReconnectTracker::add_fingerprint(Identity identity, std::uint64_t fingerprint) {
  fingerprints_.add_entry(identity ^ fingerprint, {}, clock_.get_time());
}

bool ReconnectTracker::take_fingerprint(Identity identity, std::uint64_t fingerprint) {
  return fingerprints_.take_entry(identity ^ fingerprint, clock_.get_time()).has_value();
}

void ReconnectTracker::ExpiringTable::add_entry(std::uint64_t key, std::string value,
                                                Instant time) {
  if (expiries_.size() == max_entry_count) {
    erase_entry(expiries_.begin()->second.entry);
  }
  const auto entry = entries_.emplace(key, std::pair(++last_sequence_, std::move(value)));
  expiries_.emplace(last_sequence_, Expiry{time + lifetime_, entry});
}

std::optional<std::string> ReconnectTracker::ExpiringTable::take_entry(std::uint64_t key,
                                                                       Instant time) {
  while (!expiries_.empty() && expiries_.begin()->second.time <= time) {
    erase_entry(expiries_.begin()->second.entry);
  }
  const auto entry = entries_.lower_bound(key);
  if (entry == entries_.end() || entry->first != key) {
    return std::nullopt;
  }
  std::string value = std::move(entry->second.second);
  erase_entry(entry);
  return value;
}

void ReconnectTracker::ExpiringTable::erase_entry(Entries::iterator entry) {
  expiries_.erase(entry->second.first);
  entries_.erase(entry);
}

}  // namespace tandemkv::gateway
