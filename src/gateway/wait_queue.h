#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "gateway/procedure.h"

namespace tandemkv::gateway {

// Orders all commands of one gateway that wait for a resource, by their arrival. A waiter joins the
// queues of all its resources at once, so the waits form no cycle.
class WaitQueue {
 public:
  // Increases with every call of draw_ticket, so it also orders other events among the arrivals.
  using Ticket = std::uint64_t;

  enum class ResourceKind : std::uint8_t {
    Record,  // Its writers take turns, so that they do not conflict.
    ScriptWorker,
    List,  // This and the next are the items that blocking pops wait for. See WaitingPops.
    SortedSet,
  };
  using Resource = std::pair<ResourceKind, std::string>;

  struct Concurrency {
    std::size_t capacity = 1;  // The number of first waiters that have their turn.
    bool is_shared = false;    // It also has its turn if only shared waiters precede it.
  };

  class Waiter;

  Ticket draw_ticket() { return ++last_ticket_; }
  // Returns null if nothing waits for resource.
  [[nodiscard]] const Waiter* find_first_waiter(const Resource& resource) const;

 private:
  struct Queue {
    std::map<Ticket, Waiter*> waiters;
    std::set<Ticket> exclusive_tickets;
  };
  using Queues = std::map<Resource, Queue>;

  Queues queues_;
  Ticket last_ticket_ = 0;
};

// A position in the queue of each named resource. Its destruction wakes the next waiters.
class WaitQueue::Waiter {
 public:
  Waiter(ProcedureContext& context, ResourceKind kind, const Words& names,
         Concurrency concurrency = {});
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter();

  // Returns false if it has to wait, and deadline passes or the connection closes meanwhile.
  Task<bool> wait_for_turn(Instant deadline);
  // Throws RequestFailure in those cases.
  Task<> require_turn(Instant deadline);
  // Gives the next waiters their turn after a timeout, which they could otherwise take one after
  // another. They must not fail with this one, since they may not need the shard that caused it.
  void release_waiters();

  ProcedureContext& context;
  const Ticket ticket;

 private:
  [[nodiscard]] bool has_turn() const;

  const Concurrency concurrency_;
  std::vector<Queues::iterator> queues_;
  bool is_released_ = false;
};

}  // namespace tandemkv::gateway
