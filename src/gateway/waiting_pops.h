#pragma once

// The blocking pops of one gateway share what is known about each of their keys, the sources. Only
// the first pop of a source in the WaitQueue reads it, and only if it may have items. So the pops
// are served in order, and an idle one costs no request.
//
// A pop is *blocked* on a source once that was known to be empty after its arrival. Redis serves
// such a pop before it runs another command, so here the writes to its source wait for it.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/channel_hub.h"
#include "gateway/wait_queue.h"

namespace tandemkv::gateway {

class WaitingPops {
 public:
  // The keys with a blocked pop that a request writes.
  struct AffectedKeys {
    Words keys;
    bool may_remove_items = false;
  };

  explicit WaitingPops(WaitQueue& queue) : queue_(queue) {}

  [[nodiscard]] AffectedKeys find_affected_keys(const Request& request) const;
  // Returns conditions that are false if one of keys has an item for a blocked pop. A removal
  // needs them, since a write that this gateway does not order can add an item at any time.
  [[nodiscard]] Request make_item_guard(const Words& keys) const;
  // Waits until the blocked pops of keys have taken the items that those have now, and the same for
  // the destinations of moves among them. Returns false if deadline passes first.
  Task<bool> serve_blocked_pops(ProcedureContext& context, const Words& keys, Instant deadline);
  // The same, before a write that may remove items. Throws RequestFailure after a request timeout.
  Task<> require_served_pops(ProcedureContext& context, const Words& keys);
  [[nodiscard]] std::size_t get_blocked_count() const { return blocked_count_; }

 private:
  friend class WaitingPop;
  using Resource = WaitQueue::Resource;
  using Ticket = WaitQueue::Ticket;
  class Observer;

  // The ticket of a read is from before its start. A key of another type counts as empty.
  struct Source {
    [[nodiscard]] bool may_have_items() const { return requested_ticket > empty_ticket; }

    Ticket requested_ticket = 1;     // The first pop reads it until a later read finds it empty.
    Ticket read_ticket = 0;          // Of the last read.
    Ticket empty_ticket = 0;         // Of the last read that found it empty.
    Ticket blocked_ticket = 0;       // The pops up to this one are blocked.
    Ticket notification_ticket = 0;  // Of the last notification.
    std::optional<KeySubscription> subscription;  // From the first read that found it empty.
    Status failure;                               // Of subscription.
    std::set<Observer*> observers;
  };
  using Sources = std::map<Resource, Source>;

  // Is woken when one of its sources is found empty, or has lost its last blocked pop.
  class Observer {
   public:
    Observer(ProcedureContext& context, bool follows_moves)
        : context(context), follows_moves(follows_moves) {}
    Observer(const Observer&) = delete;
    Observer& operator=(const Observer&) = delete;
    ~Observer() { remove_sources(); }

    // Requests a read that starts after ticket.
    void add_source(Sources::iterator source, Ticket ticket);
    // Adds the sources of key that have a blocked pop.
    void add_key(const std::string& key);
    void remove_sources(bool keeps_unserved = false);
    [[nodiscard]] bool is_empty() const { return tickets_.empty(); }

    ProcedureContext& context;
    const bool follows_moves;

   private:
    WaitingPops& pops_ = context.environment.waiting_pops;
    std::map<Resource, Ticket> tickets_;
  };

  [[nodiscard]] bool has_blocked_pop(const Resource& resource) const;
  void request_read(Sources::iterator source, Ticket ticket);
  static void wake_observers(const Source& source);

  WaitQueue& queue_;
  Sources sources_;  // Those with a pop.
  std::size_t blocked_count_ = 0;
};

// One blocking pop, from its arrival to its end.
class WaitingPop {
 public:
  enum class ReadResult : std::uint8_t { HasItem, Empty, WrongType };

  WaitingPop(ProcedureContext& context, WaitQueue::ResourceKind kind, const Words& keys);
  WaitingPop(const WaitingPop&) = delete;
  WaitingPop& operator=(const WaitingPop&) = delete;
  ~WaitingPop();

  // Returns the keys to try now, in the command's order. If there are none, the context is woken
  // when that changes. With needs_reads, each key is read at least once after the pop's arrival,
  // since a notification can be late. Throws RequestFailure if a subscription has failed.
  Words select_keys(bool needs_reads);
  // start_ticket was drawn before the read.
  void record_read(const std::string& key, WaitQueue::Ticket start_ticket, ReadResult result);
  // The writes that wait for this pop then wait for the blocked pops of destination too.
  void record_move(const std::string& destination);

  // Whether key had another type before the pop could block on it.
  [[nodiscard]] bool has_wrong_type(const std::string& key) const;
  // Whether a read after the pop's arrival has found each key empty.
  [[nodiscard]] bool has_found_no_item() const;
  // Whether it is blocked on each key, and any items that a later read has found are newer.
  [[nodiscard]] bool has_confirmed_block() const;
  // Whether one of its keys has been written since the last call.
  bool take_notification();

 private:
  using Source = WaitingPops::Source;

  [[nodiscard]] bool has_wrong_type(const Source& source) const;
  [[nodiscard]] bool should_read(WaitingPops::Sources::iterator source) const;

  WaitingPops& pops_;
  const WaitQueue::ResourceKind kind_;
  std::optional<WaitQueue::Waiter> waiter_;  // Absent only in the destructor.
  const WaitQueue::Ticket ticket_;
  WaitQueue::Ticket seen_ticket_;  // Of the last call of take_notification.
  WaitingPops::Observer observer_;
  std::vector<WaitingPops::Sources::iterator> sources_;  // In the command's order, each once.
  bool is_blocked_ = false;                              // On all of them.
};

// The failure of a removal that has waited for blocked pops for a request timeout.
RequestFailure make_unserved_failure();

}  // namespace tandemkv::gateway
