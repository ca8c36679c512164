#include "bench/ledger.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/distributions.h"
#include "common/keys.h"

namespace tandemkv::bench {
namespace {

constexpr std::size_t max_message_count = 20;

// In the order of Account.
constexpr std::array<std::string_view, account_count> imbalance_descriptions = {
    "counters differ from their surviving increments",
    "coin balances differ from the acknowledged transfers",
    "items are not with their acknowledged owners",
    "fields differ from their session's last surviving write",
    "coins are not conserved",
    "items do not have exactly one owner"};

}  // namespace

void Violations::add_violation(std::string message) {
  ++violation_count;
  if (messages.size() < max_message_count) {
    messages.push_back(std::move(message));
  }
}

void Violations::merge_from(const Violations& other) {
  violation_count += other.violation_count;
  messages.insert(messages.end(), other.messages.begin(), other.messages.end());
  messages.resize(std::min(messages.size(), max_message_count));
}

Ledger::Bucket& Ledger::get_bucket(const LedgerEntry& entry) {
  return buckets_[to_integer(entry.account) * buckets_per_account +
                  entry.cell_hash % buckets_per_account];
}

void Ledger::add_entry(const LedgerEntry& entry) {
  Bucket& bucket = get_bucket(entry);
  const auto amount = static_cast<std::uint64_t>(entry.amount);
  bucket.amount_sum += amount;
  bucket.fingerprint += amount * (mix_bits(entry.cell_hash) | 1);
}

void Ledger::mark_uncertain(const LedgerEntry& entry) { get_bucket(entry).is_uncertain = true; }

void Ledger::merge_from(const Ledger& other) {
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    const Bucket& other_bucket = other.buckets_.at(index);
    buckets_[index].amount_sum += other_bucket.amount_sum;
    buckets_[index].fingerprint += other_bucket.fingerprint;
    buckets_[index].is_uncertain |= other_bucket.is_uncertain;
  }
  for (const auto& [key, source] : other.auctions_) {
    Auction& auction = auctions_[key];
    auction.highest_bid = std::max(auction.highest_bid, source.highest_bid);
    auction.highest_uncertain_bid =
        std::max(auction.highest_uncertain_bid, source.highest_uncertain_bid);
    if (source.highest_accepted_bid > auction.highest_accepted_bid) {
      auction.highest_accepted_bid = source.highest_accepted_bid;
      auction.expected_winner = source.expected_winner;
    }
    if (source.final_price > 0) {
      auction.final_price = source.final_price;
      auction.final_winner = source.final_winner;
    }
  }
}

Violations Ledger::find_violations(bool has_replies) const {
  Violations violations;
  for (std::size_t account = has_replies ? 0 : to_integer(Account::CoinTotal);
       account < account_count; ++account) {
    std::uint64_t amount_sum = 0;
    std::size_t unbalanced_count = 0;
    for (std::size_t index = 0; index < buckets_per_account; ++index) {
      const Bucket& bucket = buckets_[account * buckets_per_account + index];
      if (!bucket.is_uncertain && (bucket.amount_sum != 0 || bucket.fingerprint != 0)) {
        amount_sum += bucket.amount_sum;
        ++unbalanced_count;
      }
    }
    if (unbalanced_count > 0) {
      violations.add_violation(
          fmt::format("audit: {} ({} of {} buckets; expected minus actual is {})",
                      imbalance_descriptions[account], unbalanced_count, buckets_per_account,
                      static_cast<std::int64_t>(amount_sum)));
    }
  }
  for (const auto& [key, auction] : auctions_) {
    const bool is_acknowledged_winner = auction.final_price == auction.highest_accepted_bid &&
                                        auction.final_winner == auction.expected_winner;
    const bool is_possible_winner = auction.final_price > auction.highest_accepted_bid &&
                                    auction.final_price <= auction.highest_uncertain_bid;
    if (has_replies && (auction.final_price < auction.highest_bid ||
                        !(is_acknowledged_winner || is_possible_winner))) {
      violations.add_violation(fmt::format(
          "audit: the highest bid did not win {}: price={} winner={}, but highest_bid={} and "
          "session {} had {} accepted",
          quote_bytes(key), auction.final_price, auction.final_winner, auction.highest_bid,
          auction.expected_winner, auction.highest_accepted_bid));
    }
  }
  return violations;
}

std::size_t Ledger::count_uncertain_buckets() const {
  return std::count_if(buckets_.begin(), buckets_.end(),
                       [](const Bucket& bucket) { return bucket.is_uncertain; });
}

}  // namespace tandemkv::bench
