#include "gateway/history_record.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

constexpr std::uint64_t chunk_size = WriteHistory::chunk_size;
constexpr std::string_view header_prefix = "h:";
// Removes the histories of crashed gateways if their clients never return.
constexpr std::chrono::milliseconds record_time_to_live = std::chrono::hours(24);
// A change of the deadline conflicts with every other update, so it is rare.
constexpr Duration renewal_interval = std::chrono::minutes(1);
// A request takes no further history beyond this many operations, and deletes at most this many
// chunks of one.
constexpr std::size_t operation_batch_size = max_operation_count / 4;

std::string make_chunk_prefix(const StoredHistory& history) {
  return fmt::format("c:{}:", history.id);
}

// The names of a history's chunks sort by number.
std::string make_chunk_field(const StoredHistory& history, std::uint64_t chunk) {
  return fmt::format("{}{:012x}", make_chunk_prefix(history), chunk);
}

std::vector<Fingerprint> copy_chunk(const WriteHistory& history, std::uint64_t chunk) {
  const auto get_iterator = [&](std::uint64_t index) {
    return history.fingerprints.begin() +
           static_cast<std::ptrdiff_t>(std::clamp(index, history.first_index, history.end_index) -
                                       history.first_index);
  };
  return {get_iterator(chunk * chunk_size), get_iterator((chunk + 1) * chunk_size)};
}

void prepend_chunks(StoredHistory& history, const std::vector<Field>& fields) {
  const std::string first_field = make_chunk_field(history, history.first_index / chunk_size);
  const std::string end_field = make_chunk_field(history, history.end_index / chunk_size);
  for (auto field = fields.rbegin(); field != fields.rend(); ++field) {
    if (std::vector<Fingerprint> chunk; field->name >= first_field && field->name < end_field &&
                                        decode_fields(field->value, chunk)) {
      history.fingerprints.insert(history.fingerprints.begin(), chunk.begin(), chunk.end());
    }
  }
  while (history.fingerprints.size() > history.get_write_count()) {
    history.fingerprints.pop_front();
  }
  // Chunks are missing if another gateway has matched their resend and deleted them.
  history.first_index = history.end_index - history.fingerprints.size();
}

}  // namespace

HistoryRecord::HistoryRecord(std::string_view host, std::string gateway_id, SessionId first_session,
                             ClientCore& client, const Clock& clock)
    : key_(fmt::format("{}host:{}", gateway_record_prefix, host)),
      gateway_id_(std::move(gateway_id)),
      first_session_(first_session),
      client_(client),
      clock_(clock) {}

std::shared_ptr<StoredHistory> HistoryRecord::create_history(std::uint64_t connection_number) {
  return add_history(fmt::format("{}-{}", gateway_id_, connection_number));
}

std::shared_ptr<StoredHistory> HistoryRecord::add_history(std::string id) {
  auto history = std::make_shared<StoredHistory>();
  history->id = id;
  history->writer_index_ = created_count_++ % writers_.size();
  history->open_time = clock_.get_time();
  history->change_time = clock_.get_time();
  histories_.emplace(std::move(id), history);
  return history;
}

void HistoryRecord::schedule_update(const std::shared_ptr<StoredHistory>& history) {
  if ((history->is_stored_ || !history->is_empty()) && !std::exchange(history->is_dirty_, true)) {
    writers_[history->writer_index_].dirty_histories.push_back(history);
    notify_owner();
  }
}

HistoryRecord::LookupNumber HistoryRecord::schedule_lookup() {
  scheduled_lookup_ = started_lookup_ + 1;
  notify_owner();
  return scheduled_lookup_;
}

void HistoryRecord::notify_owner() {
  if (!std::exchange(is_scheduled_, true)) {
    on_scheduled();
  }
}

void HistoryRecord::submit_requests() {
  is_scheduled_ = false;
  for (std::size_t index = 0; index < writers_.size(); ++index) {
    if (!writers_[index].has_request && !writers_[index].dirty_histories.empty()) {
      submit_updates(index);
    }
  }
  if (started_lookup_ < scheduled_lookup_ && started_lookup_ == finished_lookup_) {
    submit_lookup();
  }
}

void HistoryRecord::submit_request(std::size_t session_index, Request request,
                                   ReplyCallback callback) {
  ++request_count_;
  client_.submit_request(first_session_ + session_index, ++last_request_number_, std::move(request),
                         [this, callback = std::move(callback)](Reply reply) {
                           --request_count_;
                           callback(std::move(reply));
                           notify_owner();
                         });
}

void HistoryRecord::submit_updates(std::size_t writer_index) {
  Writer& writer = writers_[writer_index];
  Request request(Consistency::Strong);
  std::vector<Update> updates;
  for (std::size_t operation_count = 0;
       !writer.dirty_histories.empty() && operation_count < operation_batch_size;
       writer.dirty_histories.pop_front()) {
    const std::shared_ptr<StoredHistory>& history = writer.dirty_histories.front();
    history->is_dirty_ = false;
    history->needs_retry_ = false;
    // A lookup may have refilled a remote history since its deletion was scheduled.
    if (!history->is_remote || history->is_empty()) {
      updates.push_back(add_update(history, request, operation_count));
    }
  }
  if (updates.empty()) {
    return;
  }
  const Instant time = clock_.get_time();
  const bool is_renewal = time >= renewal_time_;
  if (is_renewal) {
    request.set_expiry(key_, record_time_to_live);
  }
  writer.has_request = true;
  submit_request(
      writer_index, std::move(request),
      [this, &writer, time, is_renewal, updates = std::move(updates)](const Reply& reply) {
        writer.has_request = false;
        for (const Update& update : updates) {
          finish_update(update, reply.status);
          // A time to live is ignored if the record has no field.
          if (is_renewal && reply.is_ok() && !update.deletes_header) {
            renewal_time_ = time + renewal_interval;
          }
        }
      });
}

HistoryRecord::Update HistoryRecord::add_update(const std::shared_ptr<StoredHistory>& history,
                                                Request& request,
                                                std::size_t& operation_count) const {
  const std::string header_field = std::string(header_prefix) + history->id;
  const std::uint64_t first_live_chunk = history->first_index / chunk_size;
  const std::uint64_t tail_chunk = history->end_index / chunk_size;
  if (history->first_chunk_ == history->end_chunk_) {
    history->first_chunk_ = history->end_chunk_ = first_live_chunk;
  }
  const std::uint64_t obsolete_count =
      (history->is_empty() ? history->end_chunk_
                           : std::min(first_live_chunk, history->end_chunk_)) -
      history->first_chunk_;
  const auto deleted_count =
      static_cast<std::uint32_t>(std::min(obsolete_count, operation_batch_size));
  Update update{.history = history,
                .end_index = history->end_index,
                .first_chunk = history->first_chunk_ + deleted_count,
                .time = clock_.get_time(),
                .lease_number = history->lease_number,
                .has_lease = history->has_lease,
                .is_complete = deleted_count == obsolete_count,
                .deletes_header = deleted_count == obsolete_count && history->is_empty()};

  if (history->is_remote) {
    // Its gateway may have added writes since the lookup.
    request.add_operation({OperationKind::RequireEqual, key_, header_field,
                           history->encoded_header_, 0,
                           deleted_count + (update.deletes_header ? 1 : 0)});
  }
  for (std::uint64_t chunk = history->first_chunk_; chunk < update.first_chunk; ++chunk) {
    request.delete_field(key_, make_chunk_field(*history, chunk));
  }
  operation_count += deleted_count + 2;
  if (update.deletes_header) {
    request.delete_field(key_, header_field);
  } else if (!history->is_remote) {
    for (std::uint64_t chunk = std::max(first_live_chunk, history->stored_end_index / chunk_size);
         chunk < tail_chunk; ++chunk, ++operation_count) {
      request.set_field(key_, make_chunk_field(*history, chunk),
                        encode_to_string(copy_chunk(*history, chunk)));
      history->end_chunk_ = std::max(history->end_chunk_, chunk + 1);
    }
    history->activity_count += std::exchange(history->has_new_input, false) ? 1 : 0;
    request.set_field(
        key_, header_field,
        encode_to_string(static_cast<const HistoryHeader&>(*history), history->first_chunk_,
                         history->end_chunk_, copy_chunk(*history, tail_chunk)));
  }
  history->is_stored_ = !update.deletes_header;
  return update;
}

void HistoryRecord::finish_update(const Update& update, const Status& status) {
  StoredHistory& history = *update.history;
  if (status.is_ok()) {
    history.stored_end_index = update.end_index;
    history.store_time = update.time;
    history.last_stored_lease = update.lease_number;
    history.last_ended_lease = update.lease_number - (update.has_lease ? 1 : 0);
    history.first_chunk_ = std::min(update.first_chunk, history.end_chunk_);
  } else {
    history.failed_end_index = update.end_index;
    history.store_failure = status;
    history.is_stored_ = true;
  }
  history.needs_retry_ = !status.is_ok() || !update.is_complete;
}

void HistoryRecord::submit_lookup() {
  ++started_lookup_;
  Request request(Consistency::Strong);
  request.get_prefix(key_, header_prefix);
  submit_request(writers_.size(), std::move(request), [this](const Reply& reply) {
    ++finished_lookup_;
    read_status_ = reply.status;
    if (reply.is_ok()) {
      update_remote_histories(reply.results[0].fields);
    }
  });
}

void HistoryRecord::update_remote_histories(const std::vector<Field>& headers) {
  for (const Field& field : headers) {
    const std::string_view id = std::string_view(field.name).substr(header_prefix.size());
    if (id.starts_with(gateway_id_)) {
      continue;
    }
    const auto entry = histories_.find(id);
    StoredHistory& history =
        entry != histories_.end() ? *entry->second : *add_history(std::string(id));
    history.is_remote = true;
    history.last_lookup_ = finished_lookup_;
    HistoryHeader header;
    std::uint64_t first_chunk = 0;
    std::uint64_t end_chunk = 0;
    std::vector<Fingerprint> tail;
    // Any client can write the record, so a malformed header is ignored.
    if (field.value != history.encoded_header_ &&
        decode_fields(field.value, header, first_chunk, end_chunk, tail) &&
        header.state <= DeliveryState::Failed &&
        end_chunk - first_chunk <= WriteHistory::max_write_count &&
        header.first_index <= header.end_index &&
        tail.size() <= header.end_index - header.first_index) {
      static_cast<HistoryHeader&>(history) = std::move(header);
      history.fingerprints.assign(tail.begin(), tail.end());
      history.first_chunk_ = first_chunk;
      history.end_chunk_ = end_chunk;
      history.encoded_header_ = field.value;
      history.change_time = clock_.get_time();
      history.max_expiry_time = Instant::max();
      history.is_stored_ = true;
      history.running_revocation = history.failed_revocation = nullptr;
      history.is_revocation_finished_ = false;
    }
    merge_revocation(history);
  }
  std::erase_if(histories_, [&](const auto& entry) {
    return entry.second->is_remote && entry.second->last_lookup_ != finished_lookup_;
  });
}

// A gateway that resumes stores a new header and then deletes its inline writes. So the result of a
// revocation is valid only if a lookup that starts after it finds the header unchanged.
void HistoryRecord::merge_revocation(StoredHistory& history) {
  if (!history.running_revocation || history.running_revocation->pending_shard_count > 0 ||
      !std::exchange(history.is_revocation_finished_, true)) {
    return;
  }
  history.is_revocation_finished_ = false;
  auto revocation = std::exchange(history.running_revocation, nullptr);
  if (!history.has_lease) {
    return;  // The history has expired meanwhile.
  }
  history.merge_writes(revocation->last_writes.at(history.lease_number));
  history.has_lease = !revocation->failed_shards.empty();
  if (history.has_lease) {
    history.failed_revocation = std::move(revocation);
    history.revocation_failure_time = clock_.get_time();
  } else if (history.is_empty()) {
    schedule_update(histories_.at(history.id));
  }
}

void HistoryRecord::load_fingerprints(const std::shared_ptr<StoredHistory>& history) {
  if (std::exchange(history->is_loading_, true)) {
    return;
  }
  Request request(Consistency::Strong);
  request.get_prefix(key_, make_chunk_prefix(*history));
  submit_request(writers_.size(), std::move(request),
                 [this, history, header = history->encoded_header_](const Reply& reply) {
                   history->is_loading_ = false;
                   if (!reply.is_ok()) {
                     read_status_ = reply.status;
                   } else if (header == history->encoded_header_ && !history->is_loaded()) {
                     prepend_chunks(*history, reply.results[0].fields);
                   }
                 });
}

void HistoryRecord::run_maintenance() {
  const Instant time = clock_.get_time();
  for (const auto& [id, history] : histories_) {
    const bool is_expired = !history->is_empty() && time >= history->get_expiry_time();
    if (is_expired) {
      history->remove_all_writes();
      history->has_lease = false;
    }
    if (is_expired || history->needs_retry_) {
      schedule_update(history);
    }
  }
  // A connection, a writer's queue and a request in flight each hold a reference.
  std::erase_if(histories_, [](const auto& entry) {
    return entry.second->is_empty() && entry.second.use_count() == 1;
  });
}

}  // namespace tandemkv::gateway
