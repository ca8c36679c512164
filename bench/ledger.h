#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace tandemkv::bench {

// Each account must balance: what the sessions were told, minus what the audit reads, is zero.
enum class Account : std::uint8_t {
  Counters,      // Each counter equals its surviving increments.
  CoinBalances,  // Each balance equals its acknowledged purchases, trades and bids.
  ItemOwners,    // Each item and drop is with the player who was told so.
  OwnValues,     // Each field that one session writes holds its last surviving write.
  // These two depend on no reply, so they also hold in a backup that was taken during the run.
  CoinTotal,   // Coins are neither created nor destroyed.
  ItemCopies,  // Each initial or claimed item has exactly one owner.
};
inline constexpr std::size_t account_count = 6;

// A change of `amount` to the cell with this hash.
struct LedgerEntry {
  Account account = Account::Counters;
  std::uint64_t cell_hash = 0;
  std::int64_t amount = 0;
};

// Wrong answers. Keeps the count, and the first few messages.
struct Violations {
  std::uint64_t violation_count = 0;
  std::vector<std::string> messages;

  void add_violation(std::string message);
  void merge_from(const Violations& other);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Violations, violation_count, messages)
};

struct Auction {
  std::int64_t highest_bid = 0;            // Of all bids that were accepted or outbid.
  std::int64_t highest_accepted_bid = 0;   // Made by expected_winner.
  std::int64_t highest_uncertain_bid = 0;  // Of the bids whose outcome is unknown.
  std::uint32_t expected_winner = 0;
  std::int64_t final_price = 0;  // This and final_winner are set by the audit.
  std::uint32_t final_winner = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Auction, highest_bid, highest_accepted_bid, highest_uncertain_bid,
                                 expected_winner, final_price, final_winner)
};

// Audits any number of cells in constant space. A bucket sums amount * hash(cell) modulo 2^64, so
// errors in different cells do not cancel, and the ledgers of threads and machines simply add up.
class Ledger {
 public:
  void add_entry(const LedgerEntry& entry);
  void subtract_entry(const LedgerEntry& entry) {
    add_entry({entry.account, entry.cell_hash, -entry.amount});
  }
  // For a write whose outcome stays unknown: excludes the entry's bucket from the comparison.
  void mark_uncertain(const LedgerEntry& entry);
  Auction& get_auction(const std::string& key) { return auctions_[key]; }
  void merge_from(const Ledger& other);

  // Without has_replies, checks only the accounts that depend on no reply.
  [[nodiscard]] Violations find_violations(bool has_replies) const;
  [[nodiscard]] std::size_t count_uncertain_buckets() const;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Ledger, buckets_, auctions_)

 private:
  struct Bucket {
    std::uint64_t amount_sum = 0;
    std::uint64_t fingerprint = 0;
    bool is_uncertain = false;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Bucket, amount_sum, fingerprint, is_uncertain)
  };
  static constexpr std::size_t buckets_per_account = 256;

  Bucket& get_bucket(const LedgerEntry& entry);

  std::vector<Bucket> buckets_ = std::vector<Bucket>(account_count * buckets_per_account);
  std::map<std::string, Auction> auctions_;
};

}  // namespace tandemkv::bench
