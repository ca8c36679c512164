#include "net/ticket_authenticator.h"

#include <algorithm>
#include <utility>

#include "runtime/random_seed.h"

namespace tandemkv {
namespace {

constexpr Duration context_poll_interval = std::chrono::milliseconds(100);
constexpr std::size_t opens_per_generation = 1 << 16;

// An Open is valid only for its node and its stream id.
std::string make_prologue(std::string_view token, NodeId target, std::uint64_t client_stream_id) {
  return fmt::format("tandemkv/1 {} {} {}", target, client_stream_id, token);
}

}  // namespace

class TicketAuthenticator::Cipher final : public PacketCipher {
 public:
  Cipher(TicketAuthenticator& owner, const Secret& send_key, const Secret& receive_key,
         RemoteIdentity remote)
      : owner_(owner),
        send_key_(send_key),
        receive_key_(receive_key),
        remote_(std::move(remote)),
        revocation_delay_(make_random_seed() % revocation_period.count()) {}

  void seal_packet(std::uint64_t number, std::span<char> packet,
                   std::size_t header_bytes) override {
    // A repeated nonce would reveal the plaintext and the authentication key.
    CHECK_INVARIANT(number > sent_number_ && number < UINT64_MAX,
                    "packet number={} does not follow sent_number={}", number, sent_number_);
    for (std::uint64_t epoch = std::exchange(sent_number_, number) / packets_per_key;
         epoch < number / packets_per_key; ++epoch) {
      send_key_ = derive_next_noise_key(owner_.cipher_, send_key_);
    }
    char* const body = packet.data() + header_bytes;
    owner_.cipher_.encrypt_message(send_key_, make_noise_nonce(number),
                                   {packet.data(), header_bytes},
                                   {body, packet.size() - header_bytes - packet_tag_bytes}, body);
  }

  bool open_packet(std::uint64_t number, std::span<char> packet,
                   std::size_t header_bytes) override {
    const auto decrypt_packet = [&](const Secret& key) {
      char* const body = packet.data() + header_bytes;
      return owner_.cipher_.decrypt_message(key, make_noise_nonce(number),
                                            {packet.data(), header_bytes},
                                            {body, packet.size() - header_bytes}, body);
    };
    const std::uint64_t epoch = number / packets_per_key;
    if (epoch == receive_epoch_) [[likely]] {
      return decrypt_packet(receive_key_);
    }
    // No stream survives the loss of a whole epoch, so a forged number costs at most one
    // derivation.
    if (epoch != receive_epoch_ + 1) {
      return false;
    }
    const Secret next_key = derive_next_noise_key(owner_.cipher_, receive_key_);
    if (!decrypt_packet(next_key)) {
      return false;
    }
    receive_key_ = next_key;
    receive_epoch_ = epoch;
    return true;
  }

  [[nodiscard]] Rights get_rights() const override { return remote_.rights; }
  [[nodiscard]] std::string describe_remote() const override { return remote_.description; }
  [[nodiscard]] bool is_revoked() const override {
    return (!owner_.revocation_time_ ||
            owner_.clock_.get_time() >= *owner_.revocation_time_ + revocation_delay_) &&
           !owner_.context_->is_trusted(remote_);
  }

 private:
  TicketAuthenticator& owner_;
  std::uint64_t sent_number_ = 0;
  std::uint64_t receive_epoch_ = 0;
  Secret send_key_;
  Secret receive_key_;
  const RemoteIdentity remote_;
  const Duration revocation_delay_;
};

class TicketAuthenticator::Handshake final : public StreamHandshake {
 public:
  Handshake(TicketAuthenticator& owner, std::shared_ptr<const Ticket> ticket, NoiseHandshake noise,
            std::string open_payload)
      : owner_(owner),
        ticket_(std::move(ticket)),
        noise_(std::move(noise)),
        open_payload_(std::move(open_payload)) {}

  [[nodiscard]] std::string_view get_open_payload() const override { return open_payload_; }

  std::unique_ptr<PacketCipher> finish_handshake(std::string_view accept_payload) override {
    if (!owner_.context_->is_trusted(ticket_->remote) || !noise_.read_message(accept_payload)) {
      return nullptr;
    }
    const NoiseHandshake::Keys keys = noise_.split_keys();
    return std::make_unique<Cipher>(owner_, keys.initiator_key, keys.responder_key,
                                    ticket_->remote);
  }

 private:
  TicketAuthenticator& owner_;
  const std::shared_ptr<const Ticket> ticket_;
  NoiseHandshake noise_;
  const std::string open_payload_;
};

TicketAuthenticator::TicketAuthenticator(const Clock& clock, Credentials& credentials,
                                         NodeId node_id)
    : clock_(clock),
      credentials_(credentials),
      node_id_(node_id),
      context_(credentials.get_context()) {}

std::unique_ptr<StreamHandshake> TicketAuthenticator::start_handshake(
    const DatagramAddress& address, NodeId target, std::uint64_t client_stream_id) {
  refresh_context();
  std::shared_ptr<const Ticket> ticket = credentials_.get_tickets().find_ticket(address, *context_);
  if (!ticket ||
      ticket->token.size() + NoiseHandshake::overhead_bytes > max_handshake_payload_bytes) {
    return nullptr;
  }
  NoiseHandshake noise(cipher_, ticket->derive_key(TicketUse::Noise),
                       make_prologue(ticket->token, target, client_stream_id));
  const std::optional<std::string> message = noise.write_message(draw_secret(), {});
  return message ? std::make_unique<Handshake>(*this, ticket, std::move(noise),
                                               *message + ticket->token)
                 : nullptr;
}

// Only an authentic Open costs a key exchange. A replay gets fresh keys that its sender cannot
// know.
std::optional<StreamAuthenticator::Acceptance> TicketAuthenticator::accept_handshake(
    std::uint64_t client_stream_id, std::string_view open_payload) {
  refresh_context();
  const std::string_view open_message = open_payload.substr(0, NoiseHandshake::overhead_bytes);
  std::optional<Ticket> ticket = redeem_ticket(*context_, open_payload.substr(open_message.size()));
  if (!ticket) {
    return std::nullopt;
  }
  NoiseHandshake noise(cipher_, ticket->derive_key(TicketUse::Noise),
                       make_prologue(ticket->token, node_id_, client_stream_id));
  if (!noise.read_message(open_message) || !record_open(client_stream_id)) {
    return std::nullopt;
  }
  std::optional<std::string> message = noise.write_message(draw_secret(), {});
  if (!message) {
    return std::nullopt;
  }
  const NoiseHandshake::Keys keys = noise.split_keys();
  return Acceptance{std::move(*message),
                    std::make_unique<Cipher>(*this, keys.responder_key, keys.initiator_key,
                                             std::move(ticket->remote))};
}

bool TicketAuthenticator::lacks_ticket() const {
  return !context_->get_rights().is_operator &&
         !credentials_.get_tickets().find_ticket({}, *context_);
}

// This bounds the work that a recorded Open can cause. No safety depends on it.
bool TicketAuthenticator::record_open(std::uint64_t client_stream_id) {
  if (recent_opens_[0].size() >= opens_per_generation) {
    recent_opens_[1] = std::exchange(recent_opens_[0], {});
  }
  return !recent_opens_[1].contains(client_stream_id) &&
         recent_opens_[0].insert(client_stream_id).second;
}

void TicketAuthenticator::refresh_context() const {
  if (const auto previous = std::exchange(context_, credentials_.get_context());
      previous != context_ && !revocation_time_ && !context_->has_authorities_of(*previous)) {
    revocation_time_ = clock_.get_time();
  }
}

std::uint64_t TicketAuthenticator::get_credentials_version() const {
  if (const Instant now = clock_.get_time(); now >= poll_time_) {
    poll_time_ = now + context_poll_interval;
    refresh_context();
    if (revocation_time_) {
      ++version_;
      if (now >= *revocation_time_ + revocation_period) {
        revocation_time_.reset();
      }
    }
  }
  return version_;
}

}  // namespace tandemkv
