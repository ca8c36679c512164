#include "gateway/waiting_pops.h"

#include <algorithm>
#include <array>

#include "gateway/record_layout.h"

namespace tandemkv::gateway {
namespace {

constexpr std::array source_kinds{WaitQueue::ResourceKind::List,
                                  WaitQueue::ResourceKind::SortedSet};

// Set writes the marker of a new collection.
bool is_addition(OperationKind kind) {
  return kind == OperationKind::PushFront || kind == OperationKind::PushBack ||
         kind == OperationKind::PushElements || kind == OperationKind::SetScore ||
         kind == OperationKind::Set;
}

}  // namespace

RequestFailure make_unserved_failure() {
  return {{ErrorCode::Overloaded,
           "the blocked pops of the command's keys were not served within --timeout-ms"}};
}

bool WaitingPops::has_blocked_pop(const Resource& resource) const {
  const auto source = sources_.find(resource);
  return source != sources_.end() &&
         queue_.find_first_waiter(resource)->ticket <= source->second.blocked_ticket;
}

WaitingPops::AffectedKeys WaitingPops::find_affected_keys(const Request& request) const {
  AffectedKeys affected;
  if (sources_.empty()) {
    return affected;
  }
  std::map<std::string_view, bool> removals;  // By key.
  for (const Operation& operation : request.get_operations()) {
    if (operation.is_mutation()) {
      removals[operation.key] |= !is_addition(operation.kind);
    }
  }
  for (const auto& [key, may_remove_items] : removals) {
    const std::string name(key);
    if (std::ranges::any_of(source_kinds, [&](auto kind) {
          return has_blocked_pop({kind, name});
        })) {
      affected.keys.push_back(name);
      affected.may_remove_items |= may_remove_items;
    }
  }
  return affected;
}

Request WaitingPops::make_item_guard(const Words& keys) const {
  Request guard;
  for (const std::string& key : keys) {
    for (const WaitQueue::ResourceKind kind : source_kinds) {
      if (has_blocked_pop({kind, key})) {
        const FieldType type =
            kind == WaitQueue::ResourceKind::List ? FieldType::List : FieldType::SortedSet;
        guard
            .add_operation({.kind = OperationKind::RequireType,
                            .key = key,
                            .field = content_field,
                            .integer = to_integer(type),
                            .skip_count = 1})
            .add_operation({OperationKind::RequireSizeAtMost, key, content_field});
      }
    }
  }
  return guard;
}

void WaitingPops::request_read(Sources::iterator source, Ticket ticket) {
  if (ticket > source->second.requested_ticket) {
    source->second.requested_ticket = ticket;
    queue_.find_first_waiter(source->first)->context.wake_up();
  }
}

void WaitingPops::wake_observers(const Source& source) {
  for (Observer* observer : source.observers) {
    observer->context.wake_up();
  }
}

Task<bool> WaitingPops::serve_blocked_pops(ProcedureContext& context, const Words& keys,
                                           Instant deadline) {
  Observer observer(context, /*follows_moves=*/true);
  for (const std::string& key : keys) {
    observer.add_key(key);
  }
  while (!observer.is_empty() && context.get_time() < deadline) {
    co_await context.wait_until(deadline);
    observer.remove_sources(/*keeps_unserved=*/true);
  }
  co_return observer.is_empty();
}

Task<> WaitingPops::require_served_pops(ProcedureContext& context, const Words& keys) {
  const bool is_served = co_await serve_blocked_pops(
      context, keys, context.get_time() + context.environment.request_timeout);
  if (!is_served) {
    throw make_unserved_failure();
  }
}

void WaitingPops::Observer::add_source(Sources::iterator source, Ticket ticket) {
  tickets_[source->first] = ticket;
  source->second.observers.insert(this);
  pops_.request_read(source, ticket);
}

void WaitingPops::Observer::add_key(const std::string& key) {
  for (const WaitQueue::ResourceKind kind : source_kinds) {
    if (const Resource resource{kind, key}; pops_.has_blocked_pop(resource)) {
      add_source(pops_.sources_.find(resource), pops_.queue_.draw_ticket());
    }
  }
}

void WaitingPops::Observer::remove_sources(bool keeps_unserved) {
  std::erase_if(tickets_, [&](const auto& item) {
    const auto source = pops_.sources_.find(item.first);
    if (source == pops_.sources_.end()) {
      return true;
    }
    if (keeps_unserved && source->second.empty_ticket < item.second &&
        pops_.has_blocked_pop(item.first)) {
      return false;
    }
    source->second.observers.erase(this);
    return true;
  });
}

WaitingPop::WaitingPop(ProcedureContext& context, WaitQueue::ResourceKind kind, const Words& keys)
    : pops_(context.environment.waiting_pops),
      kind_(kind),
      waiter_(std::in_place, context, kind, keys),
      ticket_(waiter_->ticket),
      seen_ticket_(ticket_),
      observer_(context, /*follows_moves=*/false) {
  std::set<std::string_view> unique_keys;
  for (const std::string& key : keys) {
    if (unique_keys.insert(key).second) {
      Source& source = sources_.emplace_back(pops_.sources_.try_emplace({kind, key}).first)->second;
      // The last read has found it empty, and its subscription reports any later write.
      if (source.read_ticket != 0 && source.blocked_ticket >= source.read_ticket) {
        source.blocked_ticket = ticket_;
      }
    }
  }
}

WaitingPop::~WaitingPop() {
  pops_.blocked_count_ -= is_blocked_ ? 1 : 0;
  waiter_.reset();
  for (const auto& entry : sources_) {
    const WaitQueue::Waiter* next = pops_.queue_.find_first_waiter(entry->first);
    const WaitQueue::Ticket blocked_ticket = entry->second.blocked_ticket;
    if (ticket_ <= blocked_ticket && (next == nullptr || next->ticket > blocked_ticket)) {
      WaitingPops::wake_observers(entry->second);
    }
    if (next == nullptr) {
      pops_.sources_.erase(entry);
    }
  }
}

bool WaitingPop::has_wrong_type(const Source& source) const {
  return source.blocked_ticket < ticket_ && ticket_ < source.empty_ticket;
}

bool WaitingPop::has_wrong_type(const std::string& key) const {
  return has_wrong_type(pops_.sources_.at({kind_, key}));
}

bool WaitingPop::should_read(WaitingPops::Sources::iterator source) const {
  return source->second.may_have_items() &&
         pops_.queue_.find_first_waiter(source->first)->ticket == ticket_;
}

Words WaitingPop::select_keys(bool needs_reads) {
  observer_.remove_sources();
  bool is_blocked = true;
  // A pop takes from the first key that has an item, so a key is tried only after those before it.
  for (auto entry = sources_.rbegin(); entry != sources_.rend(); ++entry) {
    const Source& source = (*entry)->second;
    if (!source.failure.is_ok()) {
      throw RequestFailure{source.failure};
    }
    is_blocked &= ticket_ <= source.blocked_ticket;
    if (source.empty_ticket < ticket_ && (needs_reads || source.blocked_ticket < ticket_)) {
      observer_.add_source(*entry, ticket_);
    }
    needs_reads |= should_read(*entry) || has_wrong_type(source);
  }
  pops_.blocked_count_ += is_blocked && !std::exchange(is_blocked_, true) ? 1 : 0;
  Words keys;
  for (const auto& entry : sources_) {
    if (should_read(entry) || has_wrong_type(entry->second)) {
      keys.push_back(entry->first.second);
    } else if (entry->second.empty_ticket < ticket_) {
      break;
    }
  }
  return keys;
}

void WaitingPop::record_read(const std::string& key, WaitQueue::Ticket start_ticket,
                             ReadResult result) {
  const auto entry = pops_.sources_.find({kind_, key});
  Source& source = entry->second;
  source.read_ticket = start_ticket;
  if (result == ReadResult::HasItem) {
    return;
  }
  source.empty_ticket = start_ticket;
  if (result == ReadResult::Empty) {
    source.blocked_ticket = std::max(source.blocked_ticket, start_ticket);
  }
  WaitingPops::wake_observers(source);
  if (!source.subscription) {
    source.subscription.emplace(observer_.context.environment.client, key,
                                [&pops = pops_, entry](const Notification& notification) {
                                  entry->second.failure = notification.status;
                                  entry->second.notification_ticket = pops.queue_.draw_ticket();
                                  pops.request_read(entry, entry->second.notification_ticket);
                                });
  }
}

void WaitingPop::record_move(const std::string& destination) {
  for (WaitingPops::Observer* observer : sources_.front()->second.observers) {
    if (observer->follows_moves) {
      observer->add_key(destination);
    }
  }
}

bool WaitingPop::has_found_no_item() const {
  return std::ranges::all_of(sources_, [&](const auto& entry) {
    return ticket_ < entry->second.empty_ticket && !has_wrong_type(entry->second);
  });
}

bool WaitingPop::has_confirmed_block() const {
  return std::ranges::all_of(sources_, [&](const auto& entry) {
    return ticket_ <= entry->second.blocked_ticket && ticket_ < entry->second.read_ticket;
  });
}

bool WaitingPop::take_notification() {
  const WaitQueue::Ticket ticket = std::exchange(seen_ticket_, pops_.queue_.draw_ticket());
  return std::ranges::any_of(
      sources_, [&](const auto& entry) { return entry->second.notification_ticket > ticket; });
}

}  // namespace tandemkv::gateway
