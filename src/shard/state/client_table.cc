#include "shard/state/client_table.h"

#include <algorithm>
#include <cstring>
#include <span>

namespace tandemkv {
namespace {

// Bounds the elements that one insertion moves.
constexpr std::size_t max_insertion_distance = 16;
constexpr std::size_t list_overhead_bytes = 128;

std::size_t get_completion_bytes(const Completion& completion) {
  return sizeof(Completion) + completion.result.size();
}

auto match_client(const ClientId& id) {
  return [&id](const auto& client) { return client.id == id; };
}

}  // namespace

void ClientTable::Client::visit_packed(const auto& visit_completion) const {
  for (std::size_t offset = 0; offset < packed_size;) {
    PackedHeader header{};
    std::memcpy(&header, packed_bytes.data() + offset, sizeof header);
    const std::string_view result(packed_bytes.data() + offset + sizeof header, header.result_size);
    offset += sizeof header + result.size();
    visit_completion(watermark + static_cast<std::uint8_t>(header.sequence - watermark), header,
                     result);
  }
}

Completion ClientTable::unpack_completion(std::uint64_t sequence, PackedHeader header,
                                          std::string_view result) {
  return {sequence, header.index, header.is_cancelled != 0, static_cast<ErrorCode>(header.outcome),
          std::string(result)};
}

std::size_t ClientTable::CompletionList::find_lower_bound(std::uint64_t sequence) const {
  if (completions.empty() || completions.back().sequence < sequence) {
    return completions.size();
  }
  const auto* const completion =
      std::partition_point(completions.begin() + first_live, completions.end(),
                           [&](const Completion& other) { return other.sequence < sequence; });
  return static_cast<std::size_t>(completion - completions.begin());
}

Completion& ClientTable::CompletionList::insert_completion(std::uint64_t sequence) {
  const std::size_t slot = find_lower_bound(sequence);
  if (slot == completions.size()) {
    return completions.emplace_back();
  }
  return completions.size() - slot <= max_insertion_distance
             ? *completions.emplace(completions.begin() + slot)
             : late_completions[sequence];
}

const Completion* ClientTable::CompletionList::find_completion(std::uint64_t sequence) const {
  if (const std::size_t slot = find_lower_bound(sequence);
      slot < completions.size() && completions[slot].sequence == sequence) {
    return &completions[slot];
  }
  const auto late = late_completions.find(sequence);
  return late == late_completions.end() ? nullptr : &late->second;
}

void ClientTable::trim_list(Client& client, ResultListener free_result) {
  const auto free_completion = [&](const Completion& completion) {
    list_bytes_ -= get_completion_bytes(completion);
    if (completion.has_result_record()) [[unlikely]] {
      free_result({client.id, completion.sequence}, completion.index);
    }
  };
  const auto item = lists_.find(client.id);
  auto& [first_live, completions, late_completions] = item->second;
  for (; first_live < completions.size() && completions[first_live].sequence < client.watermark;
       ++first_live) {
    free_completion(completions[first_live]);
  }
  if (2 * first_live >= completions.size()) {
    completions.erase(completions.begin(), completions.begin() + first_live);
    first_live = 0;
  }
  for (; !late_completions.empty() && late_completions.begin()->first < client.watermark;
       late_completions.erase(late_completions.begin())) {
    free_completion(late_completions.begin()->second);
  }
  if (completions.empty() && late_completions.empty()) {
    lists_.erase(item);
    list_bytes_ -= list_overhead_bytes;
    client.has_list = false;
  }
}

inline void ClientTable::raise_watermark(Client& client, std::uint64_t watermark,
                                         ResultListener free_result) {
  if (watermark <= client.watermark) {
    return;
  }
  std::size_t kept_size = 0;
  client.visit_packed([&](std::uint64_t sequence, PackedHeader header, std::string_view result) {
    if (sequence >= watermark) {
      std::memmove(client.packed_bytes.data() + kept_size, result.data() - sizeof header,
                   sizeof header + result.size());
      kept_size += sizeof header + result.size();
    }
  });
  client.packed_size = static_cast<std::uint8_t>(kept_size);
  client.watermark = watermark;
  if (client.has_list) {
    trim_list(client, free_result);
  }
}

inline void ClientTable::store_completion(Client& client, const Entry& entry, LogIndex index) {
  const std::uint64_t sequence = entry.id.sequence;
  const bool is_cancelled = entry.kind == EntryKind::Cancel;
  const std::size_t packed_size = client.packed_size + sizeof(PackedHeader) + entry.result.size();
  if (packed_size <= client.packed_bytes.size() && sequence - client.watermark <= UINT8_MAX &&
      index >> PackedHeader::index_bits == 0 && entry.result != result_record_marker) [[likely]] {
    const PackedHeader header{sequence, to_integer(entry.outcome), entry.result.size(),
                              is_cancelled, index};
    char* const tail = client.packed_bytes.data() + client.packed_size;
    std::memcpy(tail, &header, sizeof header);
    entry.result.copy(tail + sizeof header, entry.result.size());
    client.packed_size = static_cast<std::uint8_t>(packed_size);
    return;
  }
  Completion& completion = lists_[client.id].insert_completion(sequence);
  completion.sequence = sequence;
  completion.index = index;
  completion.is_cancelled = is_cancelled;
  completion.outcome = entry.outcome;
  if (!entry.result.empty()) {
    completion.result = entry.result;
  }
  list_bytes_ += get_completion_bytes(completion) +
                 (std::exchange(client.has_list, true) ? 0 : list_overhead_bytes);
}

void ClientTable::add_completion(const Entry& entry, LogIndex index, ResultListener free_result) {
  const ClientId& id = entry.id.client;
  Client* client = clients_.find_slot(hash_client(id), match_client(id));
  if (client == nullptr) [[unlikely]] {
    client = &clients_.insert_slot({.id = id, .last_index = index});
  }
  client->last_index = index;
  raise_watermark(*client, std::min(entry.watermark, entry.id.sequence), free_result);
  store_completion(*client, entry, index);
}

void ClientTable::expire_clients(const ClientExpiryDetail& detail, ResultListener free_result) {
  std::vector<ClientId> ids = detail.closed_clients;
  if (detail.idle_index != 0) {
    for (const Client& client : clients_.get_slots()) {
      if (client.is_used() && client.last_index <= detail.idle_index) {
        ids.push_back(client.id);
      }
    }
    // Erasures in the order of the slots would crowd the others into a part of the smaller table.
    std::ranges::sort(ids);
  }
  for (const ClientId& id : ids) {
    if (Client* const client = clients_.find_slot(hash_client(id), match_client(id))) {
      raise_watermark(*client, UINT64_MAX, free_result);
      if (id > floor_) {
        floor_ = id;
      }
      clients_.erase_slot(*client);
    }
  }
  if (lists_.size() < lists_.capacity() / 4) {
    lists_.rehash(0);
  }
}

const ClientTable::Client* ClientTable::find_client(const ClientId& id) const {
  return clients_.find_slot(hash_client(id), match_client(id));
}

RequestLookup ClientTable::find_request(const RequestId& id) const {
  const Client* const client = find_client(id.client);
  RequestLookup lookup;
  if (client == nullptr) {
    lookup.state = id.client > floor_ ? RequestState::New : RequestState::Expired;
  } else if (id.sequence < client->watermark) {
    lookup.state = RequestState::BelowWatermark;
  } else {
    client->visit_packed([&](std::uint64_t sequence, PackedHeader header, std::string_view result) {
      if (sequence == id.sequence) [[unlikely]] {
        lookup.completion = unpack_completion(sequence, header, result);
      }
    });
    if (const Completion* const completion =
            client->has_list ? lists_.at(id.client).find_completion(id.sequence) : nullptr) {
      lookup.completion = *completion;
    }
    if (lookup.completion) {
      lookup.state =
          lookup.completion->is_cancelled ? RequestState::Cancelled : RequestState::Executed;
    }
  }
  return lookup;
}

bool ClientTable::has_idle_client(LogIndex index) const {
  return std::ranges::any_of(clients_.get_slots(), [&](const Client& client) {
    return client.is_used() && client.last_index <= index;
  });
}

bool ClientTable::has_result_through(LogIndex index) const {
  bool has_result = false;
  const auto add_result = [&](LogIndex result_index, std::string_view result) {
    has_result |= result_index <= index && !result.empty();
  };
  for (const Client& client : clients_.get_slots()) {
    if (client.is_used()) {
      client.visit_packed([&](std::uint64_t, PackedHeader header, std::string_view result) {
        add_result(header.index, result);
      });
    }
  }
  for (const auto& [id, list] : lists_) {
    for (const Completion& completion : std::span(list.completions).subspan(list.first_live)) {
      add_result(completion.index, completion.result);
    }
    for (const auto& [sequence, completion] : list.late_completions) {
      add_result(completion.index, completion.result);
    }
  }
  return has_result;
}

std::optional<std::size_t> ClientTable::count_completions(const ClientId& id,
                                                          std::uint64_t watermark) const {
  const Client* const client = find_client(id);
  if (client == nullptr) {
    return std::nullopt;
  }
  std::size_t count = 0;
  client->visit_packed([&](std::uint64_t sequence, PackedHeader, std::string_view) {
    count += sequence >= watermark ? 1 : 0;
  });
  if (client->has_list) {
    const CompletionList& list = lists_.at(id);
    const auto& late = list.late_completions;
    count += list.completions.size() - list.find_lower_bound(watermark) +
             (late.empty() || late.rbegin()->first < watermark ? 0 : late.size());
  }
  return count;
}

void ClientTable::list_completions(const Client& client,
                                   std::vector<Completion>& completions) const {
  completions.clear();
  client.visit_packed([&](std::uint64_t sequence, PackedHeader header, std::string_view result) {
    completions.push_back(unpack_completion(sequence, header, result));
  });
  std::ranges::sort(completions, {}, &Completion::sequence);
  const auto merge_completions = [&](const auto& sorted_completions) {
    const std::ptrdiff_t old_count = std::ssize(completions);
    std::ranges::copy(sorted_completions, std::back_inserter(completions));
    std::ranges::inplace_merge(completions, completions.begin() + old_count, {},
                               &Completion::sequence);
  };
  if (client.has_list) {
    const CompletionList& list = lists_.at(client.id);
    std::vector<Completion> late_completions;
    late_completions.reserve(list.late_completions.size());
    for (const auto& [sequence, completion] : list.late_completions) {
      late_completions.push_back(completion);
    }
    merge_completions(late_completions);
    merge_completions(std::span(list.completions).subspan(list.first_live));
  }
}

ClientTable ClientTable::decode_clients(Decoder& decoder, ClientId floor,
                                        std::size_t client_count) {
  ClientTable table;
  table.floor_ = floor;
  std::vector<Completion> completions;
  for (; client_count > 0 && decoder.is_ok(); --client_count) {
    Client client;
    decoder(client.id, client.watermark, client.last_index, completions);
    for (const Completion& completion : completions) {
      table.store_completion(
          client,
          {.kind = completion.is_cancelled ? EntryKind::Cancel : EntryKind::CausalWrite,
           .id = {client.id, completion.sequence},
           .outcome = completion.outcome,
           .result = completion.result},
          completion.index);
    }
    table.clients_.insert_slot(client);
  }
  return table;
}

}  // namespace tandemkv
