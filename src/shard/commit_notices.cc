#include "shard/commit_notices.h"

#include <algorithm>
#include <utility>

namespace tandemkv {

void CommitNotices::remove_connection(ConnectionId connection) {
  recent_list_ = {};
  lists_.erase(connection);
}

CommitNotices::NoticeList* CommitNotices::find_list(ConnectionId connection) {
  if (recent_list_.first != connection) {
    const auto item = lists_.find(connection);
    if (item == lists_.end()) {
      return nullptr;
    }
    recent_list_ = {connection, &item->second};
  }
  return recent_list_.second;
}

void CommitNotices::add_write(ConnectionId connection, ShardId shard, Position position) {
  NoticeList* const list = find_list(connection);
  if (list == nullptr || settings_.commit_notice_delay == Duration(0)) {
    return;
  }
  if (list->writes.empty()) {
    const Instant now = clock_.get_time();
    list->piggyback_time = now + 2 * settings_.batch_window;
    if (std::exchange(list->push_time, now + settings_.commit_notice_delay) == Instant::max()) {
      push_queue_.emplace_back(list->push_time, connection);
    }
  }
  const auto write = std::ranges::lower_bound(list->writes, shard, {}, &CommitNotice::shard);
  if (write != list->writes.end() && write->shard == shard) {
    write->commit = position;
  } else {
    list->writes.insert(write, {shard, position});
  }
}

void CommitNotices::send_notices(ConnectionId connection, NoticeList& list, Sender sender) {
  list.piggyback_time = clock_.get_time() + 4 * settings_.batch_window;
  std::erase_if(list.writes, [&](const CommitNotice& write) { return sender(connection, write); });
}

void CommitNotices::send_with_reply(ConnectionId connection, Sender sender) {
  if (NoticeList* const list = find_list(connection);
      list != nullptr && !list->writes.empty() && clock_.get_time() >= list->piggyback_time) {
    send_notices(connection, *list, sender);
  }
}

void CommitNotices::send_to_idle_connections(Sender sender) {
  const Instant now = clock_.get_time();
  for (std::size_t count = push_queue_.size(); count > 0 && push_queue_.front().first <= now;
       --count) {
    const ConnectionId connection = push_queue_.front().second;
    push_queue_.pop_front();
    NoticeList* const list = find_list(connection);
    if (list == nullptr) {
      continue;
    }
    if (list->push_time <= now) {
      send_notices(connection, *list, sender);
      list->push_time = now + settings_.commit_notice_delay;
    }
    if (list->writes.empty()) {
      list->push_time = Instant::max();
    } else {
      push_queue_.emplace_back(list->push_time, connection);
    }
  }
}

}  // namespace tandemkv
