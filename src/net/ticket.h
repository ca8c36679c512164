#pragma once

// A ticket lets a client that has passed one full TLS handshake open further connections without
// certificates, to every node with the same peer credential. docs/security.md has the threat model.

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "net/crypto.h"
#include "net/datagram/packet.h"
#include "net/tls_context.h"

namespace tandemkv {

// The two handshakes that a ticket serves. Each has its own pre-shared key.
enum class TicketUse : std::uint8_t { Tls, Noise };

struct Ticket {
  [[nodiscard]] Secret derive_key(TicketUse use) const;

  std::string token;  // The holder's identity, which only nodes can read or write. It is public.
  Secret secret;
  // Whom the secret authenticates: the nodes on a client, and the holder on a node. It expires with
  // the ticket.
  RemoteIdentity remote;
};

// On a node. Returns the message for the holder, which must travel inside TLS. It is empty for
// peers and operators, whose rights no ticket grants, and if the context has no ticket key.
std::string issue_ticket(const TlsContext& context, RemoteIdentity holder);
// On a client. Returns null if message is malformed.
std::shared_ptr<const Ticket> accept_ticket(std::string_view message, RemoteIdentity issuer);
// On a node. Returns nothing if token is not of the context's key, has expired or is revoked. Its
// sender has yet to prove that it knows the secret.
std::optional<Ticket> redeem_ticket(const TlsContext& context, std::string_view token);

// The tickets of a client, which are never stored on disk. Thread-safe.
class TicketStore {
 public:
  // address is the node's, which is the same for TCP and UDP.
  void add_ticket(const DatagramAddress& address, std::shared_ptr<const Ticket> ticket);
  // Returns the last ticket from address, or else that from any node, unless it has expired or
  // context no longer trusts its issuer.
  [[nodiscard]] std::shared_ptr<const Ticket> find_ticket(const DatagramAddress& address,
                                                          const TlsContext& context) const;
  void remove_ticket(const std::shared_ptr<const Ticket>& ticket);

 private:
  mutable std::mutex mutex_;
  // Nodes may each have their own peer credential. The zero address has the latest ticket.
  std::map<DatagramAddress, std::shared_ptr<const Ticket>> tickets_;
};

}  // namespace tandemkv
