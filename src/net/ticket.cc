#include "net/ticket.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t salt_bytes = 16;
constexpr std::size_t max_description_bytes = 256;  // A token must fit into a datagram.

struct Grant {
  std::string_view token;
  std::string_view secret;
  std::int64_t expiry_time = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.token, self.secret, self.expiry_time);
  }
};

// Each token has a key of its own, so its nonce is constant.
Secret derive_token_key(const Secret& ticket_key, std::string_view salt) {
  return compute_hmac(ticket_key.get_view(), fmt::format("token {}", salt));
}

Secret derive_ticket_secret(const Secret& ticket_key, std::string_view token) {
  return compute_hmac(ticket_key.get_view(), fmt::format("secret {}", token));
}

bool is_valid(const RemoteIdentity& identity, const TlsContext& context) {
  return std::time(nullptr) < identity.expiry_time && context.is_trusted(identity);
}

}  // namespace

Secret Ticket::derive_key(TicketUse use) const {
  return compute_hmac(secret.get_view(), use == TicketUse::Tls ? "tls" : "noise");
}

std::string issue_ticket(const TlsContext& context, RemoteIdentity holder) {
  const std::optional<Secret>& key = context.get_ticket_key();
  if (!key || holder.rights.is_operator || holder.rights.is_peer) {
    return {};
  }
  holder.expiry_time = std::min(holder.expiry_time, context.get_expiry_time());
  holder.description.resize(std::min(holder.description.size(), max_description_bytes));
  const std::string contents = encode_to_string(holder);
  std::string token(draw_secret().get_view().substr(0, salt_bytes));
  const Secret token_key = derive_token_key(*key, token);
  token.resize(salt_bytes + contents.size() + AesGcm::tag_bytes);
  AesGcm(Secret::size).encrypt_message(token_key, {}, {}, contents, &token[salt_bytes]);
  return encode_to_string(
      Grant{token, derive_ticket_secret(*key, token).get_view(), holder.expiry_time});
}

std::shared_ptr<const Ticket> accept_ticket(std::string_view message, RemoteIdentity issuer) {
  Grant grant;
  if (!decode_fields(message, grant) || grant.token.empty() ||
      grant.secret.size() != Secret::size) {
    return nullptr;
  }
  issuer.expiry_time = std::min(issuer.expiry_time, grant.expiry_time);
  return std::make_shared<Ticket>(
      Ticket{std::string(grant.token), Secret(grant.secret), std::move(issuer)});
}

std::optional<Ticket> redeem_ticket(const TlsContext& context, std::string_view token) {
  const std::optional<Secret>& key = context.get_ticket_key();
  if (!key || token.size() < salt_bytes + AesGcm::tag_bytes) {
    return std::nullopt;
  }
  std::string contents(token.size() - salt_bytes - AesGcm::tag_bytes, '\0');
  RemoteIdentity holder;
  if (!AesGcm(Secret::size)
           .decrypt_message(derive_token_key(*key, token.substr(0, salt_bytes)), {}, {},
                            token.substr(salt_bytes), contents.data()) ||
      !decode_fields(contents, holder) || !is_valid(holder, context)) {
    return std::nullopt;
  }
  // Whoever has this node's key can forge any token, so the connection must also end when the
  // authority of that key is removed.
  holder.add_authorities(context.get_identity());
  return Ticket{std::string(token), derive_ticket_secret(*key, token), std::move(holder)};
}

void TicketStore::add_ticket(const DatagramAddress& address, std::shared_ptr<const Ticket> ticket) {
  const std::lock_guard lock(mutex_);
  tickets_[address] = ticket;
  tickets_[{}] = std::move(ticket);
}

std::shared_ptr<const Ticket> TicketStore::find_ticket(const DatagramAddress& address,
                                                       const TlsContext& context) const {
  const std::lock_guard lock(mutex_);
  for (const DatagramAddress& key : {address, DatagramAddress()}) {
    if (const auto item = tickets_.find(key);
        item != tickets_.end() && is_valid(item->second->remote, context)) {
      return item->second;
    }
  }
  return nullptr;
}

void TicketStore::remove_ticket(const std::shared_ptr<const Ticket>& ticket) {
  const std::lock_guard lock(mutex_);
  std::erase_if(tickets_, [&](const auto& item) { return item.second == ticket; });
}

}  // namespace tandemkv
