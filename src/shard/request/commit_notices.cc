#include "shard/request/commit_notices.h"

#include <algorithm>
#include <utility>

namespace tandemkv {
namespace {

// With this many connections waiting, packets of their own are a large part of the node's work, so
// notices wait longer for a reply to accompany. The client asks for them after a second.
constexpr std::size_t min_fan_in_connection_count = 256;
constexpr Duration fan_in_delay = std::chrono::milliseconds(900);

}  // namespace

Duration CommitNotices::get_push_delay() const {
  return push_queue_.size() < min_fan_in_connection_count
             ? settings_.commit_notice_delay
             : std::max(settings_.commit_notice_delay, fan_in_delay);
}

void CommitNotices::add_write(ConnectionId connection, ShardId shard, Position position) {
  NoticeList* const list = lists_.find_value(connection);
  if (list == nullptr || settings_.commit_notice_delay == Duration(0)) {
    return;
  }
  if (list->writes.empty()) {
    const Instant now = clock_.get_time();
    list->piggyback_time = now + 2 * settings_.batch_window;
    if (std::exchange(list->push_time, now + get_push_delay()) == Instant::max()) {
      push_queue_.emplace(list->push_time, connection);
    }
  }
  auto* const write = std::ranges::lower_bound(list->writes, shard, {}, &CommitNotice::shard);
  if (write != list->writes.end() && write->shard == shard) {
    write->commit = position;
  } else {
    list->writes.insert(write, {shard, position});
  }
}

void CommitNotices::send_notices(ConnectionId connection, NoticeList& list, Sender sender) {
  list.piggyback_time = clock_.get_time() + 4 * settings_.batch_window;
  const auto send_notice = [&](const CommitNotice& write) { return sender(connection, write); };
  list.writes.erase(std::remove_if(list.writes.begin(), list.writes.end(), send_notice),
                    list.writes.end());
  if (list.writes.empty()) {
    list.writes.shrink_to_fit();  // The next write is in the list's own cache line again.
  }
}

void CommitNotices::send_with_reply(ConnectionId connection, Sender sender) {
  if (NoticeList* const list = lists_.find_value(connection);
      list != nullptr && !list->writes.empty() && clock_.get_time() >= list->piggyback_time) {
    send_notices(connection, *list, sender);
  }
}

void CommitNotices::send_to_idle_connections(Sender sender) {
  const Instant now = clock_.get_time();
  while (!push_queue_.empty() && push_queue_.top().first <= now) {
    const ConnectionId connection = push_queue_.top().second;
    push_queue_.pop();
    NoticeList* const list = lists_.find_value(connection);
    if (list == nullptr) {
      continue;
    }
    if (list->push_time <= now) {
      send_notices(connection, *list, sender);
      list->push_time = now + get_push_delay();
    }
    if (list->writes.empty()) {
      list->push_time = Instant::max();
    } else {
      push_queue_.emplace(list->push_time, connection);
    }
  }
}

}  // namespace tandemkv
