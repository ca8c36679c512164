#include "net/datagram/datagram_endpoint.h"

#include <algorithm>
#include <optional>

#include "common/check.h"
#include "common/instrumentation.h"
#include "common/prefetch.h"

namespace tandemkv {
namespace {

// Leaves 42 random bits in an id. No process has the memory for the connections of more streams.
constexpr std::uint64_t max_stream_count = 1 << 22;
constexpr Duration first_open_delay = std::chrono::milliseconds(20);
// The key exchange for an Open that its client has abandoned would be wasted, and its stream would
// count against max_half_open_count for half_open_timeout. A client that still waits repeats it.
constexpr Duration max_queue_delay = std::chrono::milliseconds(700);
// M8: after a Busy, a client repeats its Open within this time, and waits for three such periods.
constexpr Duration busy_repeat_delay = std::chrono::milliseconds(500);
// Anyone can keep a node's queue full, so its clients then use TCP after all.
constexpr Duration max_busy_duration = std::chrono::seconds(8);

std::uint32_t get_stream_index(StreamId id) { return to_integer(id) % max_stream_count; }

// M8: an Open has the size of its answer, so a forged source address gains nothing. The two also
// show that packets of the largest size pass in both directions.
std::optional<std::string_view> find_handshake_payload(std::span<const char> packet) {
  if (packet.size() != max_packet_bytes) {
    return std::nullopt;
  }
  const std::size_t payload_bytes = read_header<HandshakeHeader>(packet.data()).payload_bytes;
  if (payload_bytes > max_handshake_payload_bytes) {
    return std::nullopt;
  }
  return std::string_view(packet.data() + sizeof(HandshakeHeader), payload_bytes);
}

}  // namespace

Instant DatagramEndpoint::Slot::get_deadline() const {
  if (handshake) {
    return std::min(handshake->deadline, handshake->repeat_time);
  }
  return state == State::Open ? stream.get_deadline() : Instant::max();
}

DatagramEndpoint::DatagramEndpoint(const Clock& clock, PacketOutput& output,
                                   DatagramHandler& handler,
                                   std::function<std::uint64_t()> draw_bits,
                                   StreamAuthenticator* authenticator)
    : context_{clock, output},
      handler_(handler),
      draw_bits_(std::move(draw_bits)),
      authenticator_(authenticator) {}

const DatagramStream* DatagramEndpoint::open_stream(const DatagramAddress& address, NodeId target,
                                                    ConnectionId owner, Duration timeout) {
  Slot& slot = allocate_slot(/*is_inbound=*/false, address, timeout);
  Handshake& handshake = *slot.handshake;
  if (authenticator_ != nullptr) {
    handshake.keys =
        authenticator_->start_handshake(address, target, to_integer(slot.stream.get_id()));
    if (!handshake.keys) {
      free_slot(slot);
      return nullptr;
    }
    handshake.payload = handshake.keys->get_open_payload();
  }
  slot.state = State::Opening;
  slot.owner = owner;
  handshake.repeat_delay = first_open_delay;
  handshake.repeat_time = context_.clock.get_time() + first_open_delay;
  send_handshake(slot);
  return &slot.stream;
}

bool DatagramEndpoint::is_node_busy(const DatagramStream& stream) const {
  const Slot& slot = get_slot(stream.get_id());
  return slot.handshake && slot.handshake->first_busy_time;
}

void DatagramEndpoint::close_stream(const DatagramStream& stream) {
  Slot& slot = get_slot(stream.get_id());
  if (!slot.handshake) {
    send_reset(stream.get_address(), stream.get_remote_id(), stream.get_id());
  }
  free_slot(slot);
}

std::size_t DatagramEndpoint::write_bytes(const DatagramStream& stream, std::string_view bytes) {
  Slot& slot = get_slot(stream.get_id());
  touch_slot(slot);
  return slot.stream.write_bytes(context_, bytes);
}

void DatagramEndpoint::resume_input(const DatagramStream& stream) {
  Slot& slot = get_slot(stream.get_id());
  touch_slot(slot);
  slot.stream.resume_input();
}

void DatagramEndpoint::set_suspended(const DatagramStream& stream, bool is_suspended) {
  Slot& slot = get_slot(stream.get_id());
  touch_slot(slot);
  slot.state = is_suspended ? State::Suspended : State::Open;
}

ConnectionId DatagramEndpoint::find_owner(StreamId id, StreamId remote_id) const {
  const Slot* const slot = find_slot(id);
  return slot != nullptr && slot->state == State::Open && slot->stream.get_remote_id() == remote_id
             ? slot->owner
             : ConnectionId::None;
}

void DatagramEndpoint::prefetch_stream(std::span<const char> packet) const {
  prefetch_object(find_destination(packet));
}

ConnectionId DatagramEndpoint::prefetch_output(std::span<const char> packet) const {
  const Slot* const slot = find_destination(packet);
  if (slot == nullptr) {
    return ConnectionId::None;
  }
  slot->stream.prefetch_output();
  return slot->owner;
}

void DatagramEndpoint::handle_packet(const DatagramAddress& address, std::span<char> packet) {
  ++context_.counters.received_packet_count;
  if (!dispatch_packet(address, packet)) {
    ++context_.counters.rejected_packet_count;
  }
}

void DatagramEndpoint::handle_unreachable(std::span<const char> sent_packet) {
  if (sent_packet.size() < sizeof(PacketHeader)) {
    return;
  }
  const auto header = read_header<PacketHeader>(sent_packet.data());
  // The error of an early Open does not end a stream that a later one has opened.
  if (Slot* const slot = find_slot(header.source);
      slot != nullptr && slot->stream.get_remote_id() == header.destination) {
    COVER_BRANCH("datagram_port_unreachable");
    end_stream(*slot, StreamEnd::Unreachable);
  }
}

void DatagramEndpoint::run_timers() {
  const Instant now = context_.clock.get_time();
  while (!timers_.empty() && timers_.top().first <= now) {
    const auto [time, index] = timers_.top();
    timers_.pop();
    if (Slot& slot = get_slot(index); slot.timer_time == time) {
      slot.timer_time = Instant::max();
      touch_slot(slot);
      run_slot_timers(slot);
    }
  }
  if (is_listening_ && now >= keepalive_time_) {
    send_keepalives();
  }
  if (authenticator_ != nullptr) {
    close_revoked_streams();
    accept_requested_stream();
  }
}

void DatagramEndpoint::finish_iteration() {
  const Instant now = context_.clock.get_time();
  for (Slot* const slot : touched_slots_) {
    slot->is_touched = false;
    if (slot->state == State::Open) {
      slot->stream.send_due_acknowledgement(context_, now);
    }
    schedule_timer(*slot);
  }
  touched_slots_.clear();
  // The timer of an answered request would wake the loop for nothing.
  while (!timers_.empty()) {
    const auto [time, index] = timers_.top();
    Slot& slot = get_slot(index);
    if (slot.timer_time == time && slot.get_deadline() <= time) {
      return;
    }
    timers_.pop();
    if (slot.timer_time == time) {
      slot.timer_time = Instant::max();
      schedule_timer(slot);
    }
  }
}

Instant DatagramEndpoint::get_deadline() const {
  if (!touched_slots_.empty() || !requested_ids_.empty()) {
    return Instant();
  }
  const bool has_keepalives = is_listening_ && context_.counters.stream_count > 0;
  return std::min(timers_.empty() ? Instant::max() : timers_.top().first,
                  has_keepalives ? keepalive_time_ : Instant::max());
}

DatagramEndpoint::Slot& DatagramEndpoint::get_slot(StreamId id) const {
  return get_slot(get_stream_index(id));
}

const DatagramEndpoint::Slot* DatagramEndpoint::find_destination(
    std::span<const char> packet) const {
  if (packet.size() < sizeof(PacketHeader)) {
    return nullptr;
  }
  const std::uint32_t index =
      get_stream_index(read_header<PacketHeader>(packet.data()).destination);
  return index < slot_count_ ? &get_slot(index) : nullptr;
}

DatagramEndpoint::Slot* DatagramEndpoint::find_slot(StreamId id) const {
  return id != StreamId::None && get_stream_index(id) < slot_count_ &&
                 get_slot(id).stream.get_id() == id
             ? &get_slot(id)
             : nullptr;
}

DatagramEndpoint::Slot& DatagramEndpoint::allocate_slot(bool is_inbound,
                                                        const DatagramAddress& address,
                                                        Duration timeout) {
  if (free_indexes_.empty()) {
    CHECK_INVARIANT(slot_count_ < max_stream_count, "the streams exceed max_stream_count={}",
                    max_stream_count);
    if (slot_count_ % chunk_slot_count == 0) {
      slot_chunks_.push_back(std::make_unique<std::array<Slot, chunk_slot_count>>());
    }
    free_indexes_.push_back(slot_count_++);
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  // M2: a replayed Open gets a new id, so the old Data packets that follow it match no stream.
  const std::uint64_t random_bits = draw_bits_();
  Slot& slot = get_slot(index);
  slot.stream = {
      is_inbound,
      StreamId{std::max(random_bits / max_stream_count, std::uint64_t{1}) * max_stream_count +
               index},
      address};
  slot.handshake = std::make_unique<Handshake>(Handshake{context_.clock.get_time() + timeout});
  ++context_.counters.stream_count;
  touch_slot(slot);
  return slot;
}

void DatagramEndpoint::free_slot(Slot& slot) {
  end_handshake(slot);
  free_indexes_.push_back(get_stream_index(slot.stream.get_id()));
  --context_.counters.stream_count;
  slot = {.is_touched = slot.is_touched};
}

void DatagramEndpoint::end_handshake(Slot& slot) {
  if (std::exchange(slot.handshake, nullptr) && slot.stream.is_inbound()) {
    half_open_slots_.erase({slot.stream.get_address(), slot.stream.get_remote_id()});
  }
}

// M1: the unacknowledged bytes may have been delivered, so they are never sent on another stream.
void DatagramEndpoint::end_stream(Slot& slot, StreamEnd reason) {
  const ConnectionId owner = slot.owner;
  if (reason == StreamEnd::Reset || reason == StreamEnd::Unreachable) {
    free_slot(slot);
  } else {
    close_stream(slot.stream);
  }
  if (owner != ConnectionId::None) {
    handler_.handle_stream_end(owner, reason);
  }
}

void DatagramEndpoint::touch_slot(Slot& slot) {
  if (!std::exchange(slot.is_touched, true)) {
    touched_slots_.push_back(&slot);
  }
}

void DatagramEndpoint::schedule_timer(Slot& slot) {
  if (const Instant deadline = slot.get_deadline(); deadline < slot.timer_time) {
    slot.timer_time = deadline;
    timers_.emplace(deadline, get_stream_index(slot.stream.get_id()));
  }
}

void DatagramEndpoint::run_slot_timers(Slot& slot) {
  const Instant now = context_.clock.get_time();
  Handshake* const handshake = slot.handshake.get();
  if (handshake != nullptr && handshake->repeat_time <= std::min(now, handshake->deadline)) {
    // The time for which the program has not run its loop says nothing about the node.
    handshake->deadline += now - handshake->repeat_time;
    handshake->repeat_time = now + (handshake->repeat_delay *= 2);
    send_handshake(slot);
  } else if (handshake != nullptr ? now >= handshake->deadline : slot.stream.has_timed_out()) {
    COVER_BRANCH("datagram_stream_times_out");
    end_stream(slot, StreamEnd::Timeout);
  } else if (slot.state == State::Open && slot.stream.retransmit_if_due(context_) &&
             !slot.stream.is_inbound()) {
    handler_.handle_stream_stall(slot.owner);
  }
}

// Each second visits one group of the streams.
void DatagramEndpoint::send_keepalives() {
  constexpr std::uint32_t group_count = keepalive_interval.count();
  keepalive_time_ = context_.clock.get_time() + std::chrono::seconds(1);
  keepalive_group_ = (keepalive_group_ + 1) % group_count;
  for (std::uint32_t index = keepalive_group_; index < slot_count_; index += group_count) {
    Slot& slot = get_slot(index);
    if (slot.state != State::Open || slot.keepalive_count++ == 0) {
      continue;
    }
    if (slot.keepalive_count * keepalive_interval > idle_timeout) {
      end_stream(slot, StreamEnd::Timeout);
    } else {
      slot.stream.send_keepalive(context_);
    }
  }
}

void DatagramEndpoint::close_revoked_streams() {
  const std::uint64_t version = authenticator_->get_credentials_version();
  if (std::exchange(credentials_version_, version) == version) {
    return;
  }
  for (std::uint32_t index = 0; index < slot_count_; ++index) {
    if (const PacketCipher* cipher = get_slot(index).stream.get_cipher();
        cipher != nullptr && cipher->is_revoked()) {
      end_stream(get_slot(index), StreamEnd::Revoked);
    }
  }
}

bool DatagramEndpoint::dispatch_packet(const DatagramAddress& address, std::span<char> packet) {
  if (packet.size() < sizeof(PacketHeader) || packet.size() > max_packet_bytes) {
    return false;
  }
  const auto header = read_header<PacketHeader>(packet.data());
  Slot* const slot = find_slot(header.destination);
  const bool is_of_slot = slot != nullptr && slot->stream.get_remote_id() == header.source;
  if (slot != nullptr && slot->state == State::Suspended) {
    return true;
  }
  switch (header.type) {
    case PacketType::Data:
      // M8: a node sends only to the address that has received its Accept.
      if (is_of_slot && (!slot->stream.is_inbound() || slot->stream.get_address() == address)) {
        return handle_data(*slot, packet);
      }
      COVER_BRANCH("M2_unknown_stream_reset");
      send_reset(address, header.source, header.destination);
      return false;
    case PacketType::Open: {
      const std::optional<std::string_view> payload = find_handshake_payload(packet);
      return payload && handle_open(address, header.source, *payload);
    }
    case PacketType::Accept: {
      const std::optional<std::string_view> payload = find_handshake_payload(packet);
      return payload && slot != nullptr && handle_accept(*slot, header.source, *payload);
    }
    case PacketType::Reset:
      if (is_of_slot) {
        end_stream(*slot, StreamEnd::Reset);
      }
      return is_of_slot;
    case PacketType::Busy:
      return is_of_slot && handle_busy(*slot);
  }
  return false;
}

bool DatagramEndpoint::handle_open(const DatagramAddress& address, StreamId remote_id,
                                   std::string_view payload) {
  if (const auto item = half_open_slots_.find({address, remote_id});
      item != half_open_slots_.end()) {
    if (item->second->state == State::Accepted) {
      COVER_BRANCH("datagram_accept_repeated");
      send_handshake(*item->second);
    } else {
      send_header(address, {PacketType::Busy, remote_id});
    }
    return true;
  }
  if (!is_listening_ || payload.empty() != (authenticator_ == nullptr)) {
    send_reset(address, remote_id, StreamId::None);
    return false;
  }
  if (std::max(half_open_slots_.size(), requested_ids_.size()) >= max_half_open_count) {
    // Only a queue of key exchanges makes room soon.
    send_header(address,
                {requested_ids_.empty() ? PacketType::Reset : PacketType::Busy, remote_id});
    return false;
  }
  Slot& slot = allocate_slot(/*is_inbound=*/true, address, half_open_timeout);
  slot.stream.set_remote(remote_id, nullptr);
  half_open_slots_[{address, remote_id}] = &slot;
  if (authenticator_ == nullptr) {
    slot.state = State::Accepted;
    send_handshake(slot);
  } else {
    slot.state = State::Requested;
    slot.handshake->payload = payload;
    requested_ids_.push_back(slot.stream.get_id());
  }
  return true;
}

// A handshake takes a fifth of a millisecond, so a burst of them must not hold the loop.
void DatagramEndpoint::accept_requested_stream() {
  const auto refuse_request = [this](Slot& slot, PacketType answer) {
    ++context_.counters.rejected_packet_count;
    send_header(slot.stream.get_address(), {answer, slot.stream.get_remote_id()});
    free_slot(slot);
  };
  Slot* slot = nullptr;
  for (; slot == nullptr && !requested_ids_.empty(); requested_ids_.pop_front()) {
    slot = find_slot(requested_ids_.front());
    if (slot != nullptr && slot->handshake->deadline - half_open_timeout + max_queue_delay <
                               context_.clock.get_time()) {
      refuse_request(*std::exchange(slot, nullptr), PacketType::Busy);
    }
  }
  if (slot == nullptr) {
    return;
  }
  const StreamId remote_id = slot->stream.get_remote_id();
  std::optional<StreamAuthenticator::Acceptance> acceptance =
      authenticator_->accept_handshake(to_integer(remote_id), slot->handshake->payload);
  if (!acceptance) {
    refuse_request(*slot, PacketType::Reset);
    return;
  }
  slot->state = State::Accepted;
  slot->stream.set_remote(remote_id, std::move(acceptance->cipher));
  slot->handshake->payload = std::move(acceptance->accept_payload);
  send_handshake(*slot);
}

bool DatagramEndpoint::handle_accept(Slot& slot, StreamId remote_id, std::string_view payload) {
  if (slot.state != State::Opening || remote_id == StreamId::None) {
    return false;
  }
  std::unique_ptr<PacketCipher> cipher;
  if (slot.handshake->keys) {
    cipher = slot.handshake->keys->finish_handshake(payload);
    if (!cipher) {
      return false;
    }
  }
  slot.stream.set_remote(remote_id, std::move(cipher));
  end_handshake(slot);
  slot.state = State::Open;
  handler_.handle_stream_open(slot.owner);
  return true;
}

// M8: a client that fell back to TCP would add a longer handshake, and stay there.
bool DatagramEndpoint::handle_busy(Slot& slot) {
  if (slot.state != State::Opening) {
    return false;
  }
  const Instant now = context_.clock.get_time();
  Handshake& handshake = *slot.handshake;
  handshake.first_busy_time = handshake.first_busy_time.value_or(now);
  handshake.deadline =
      std::min(now + 3 * busy_repeat_delay, *handshake.first_busy_time + max_busy_duration);
  handshake.repeat_delay = busy_repeat_delay / 2;
  handshake.repeat_time =
      now + busy_repeat_delay -
      Duration(to_integer(slot.stream.get_id()) % handshake.repeat_delay.count());
  touch_slot(slot);
  return true;
}

bool DatagramEndpoint::handle_data(Slot& slot, std::span<char> packet) {
  const std::optional<Segment> segment = slot.state == State::Open || slot.state == State::Accepted
                                             ? slot.stream.open_packet(packet)
                                             : std::nullopt;
  if (!segment) {
    return false;
  }
  if (slot.state == State::Accepted) [[unlikely]] {
    const StreamId id = slot.stream.get_id();
    end_handshake(slot);
    slot.state = State::Open;
    slot.owner = handler_.accept_stream(slot.stream);
    handler_.handle_stream_open(slot.owner);
    if (slot.stream.get_id() != id) {
      return true;
    }
  }
  slot.keepalive_count = 0;
  touch_slot(slot);
  const bool accepts_input =
      slot.stream.has_next_bytes(*segment) && handler_.accepts_stream_input(slot.owner);
  const DatagramStream::Effects effects =
      slot.stream.handle_segment(context_, *segment, accepts_input);
  if (effects.is_writable) {
    handler_.handle_stream_writable(slot.owner);
  }
  if (!effects.input.empty()) {
    handler_.handle_stream_input(slot.owner, effects.input);
  }
  return true;
}

void DatagramEndpoint::send_handshake(Slot& slot) {
  const DatagramStream& stream = slot.stream;
  const std::string& payload = slot.handshake->payload;
  CHECK_INVARIANT(payload.size() <= max_handshake_payload_bytes,
                  "a handshake payload of {} bytes exceeds max_handshake_payload_bytes={}",
                  payload.size(), max_handshake_payload_bytes);
  const std::span<char> packet = context_.add_packet(stream.get_address(), max_packet_bytes);
  std::ranges::fill(packet, 0);
  const PacketType type = stream.is_inbound() ? PacketType::Accept : PacketType::Open;
  write_header(packet.data(), HandshakeHeader{{type, stream.get_remote_id(), stream.get_id()},
                                              static_cast<std::uint16_t>(payload.size())});
  std::ranges::copy(payload, packet.data() + sizeof(HandshakeHeader));
}

// M8: no packet is smaller, and it is never answered.
void DatagramEndpoint::send_header(const DatagramAddress& address, const PacketHeader& header) {
  write_header(context_.add_packet(address, sizeof header).data(), header);
}

void DatagramEndpoint::send_reset(const DatagramAddress& address, StreamId destination,
                                  StreamId source) {
  send_header(address, {PacketType::Reset, destination, source});
}

}  // namespace tandemkv
