#include "cluster/discovery/description_poll.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "common/address.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "net/resolver.h"
#include "net/tcp_transport.h"

namespace tandemkv {
namespace {

constexpr Duration retry_interval = std::chrono::milliseconds(100);
// After the first answer, the other addresses get this long to show that it is from another
// cluster, for example because an address was reassigned.
constexpr Duration confirmation_timeout = std::chrono::milliseconds(200);

bool is_valid(const ClusterDescription& description) {
  return description.shard_count > 0 &&
         description.shard_count < description.map.placement.size() &&
         description.map.has_shards_of(ShardTable(description.shard_count)) &&
         !description.map.nodes.empty();
}

class DescriptionPoll final : private TransportHandler {
 public:
  DescriptionPoll(const std::vector<std::string>& addresses, const Security& security)
      : uses_tls_(security.credentials != nullptr), transport_(loop_, security), resolver_(loop_) {
    for (const std::string& address : addresses) {
      contacts_.push_back({.address = address});
    }
  }

  Result<ClusterDescription> run_poll(Duration timeout) {
    loop_.run_iteration(Duration::zero());
    deadline_ = loop_.get_time() + timeout;
    while (loop_.get_time() < deadline_ && !is_decided()) {
      connect_due_contacts();
      loop_.run_iteration(std::min(deadline_ - loop_.get_time(), retry_interval));
    }
    return choose_description(timeout);
  }

 private:
  struct Contact {
    std::string address;
    ConnectionId connection = ConnectionId::None;
    Instant retry_time;
    Status error;  // Of the last attempt that has ended. Only Unavailable is retried.
    std::optional<ClusterDescription> description;
    std::string source;  // The address with a host name that has resolved to this one, if any.
    bool is_resolved = false;  // Other contacts have the addresses of its host name.

    [[nodiscard]] std::string format_name() const {
      return source.empty() ? address : fmt::format("{} ({})", source, address);
    }
    [[nodiscard]] bool is_finished() const {
      return description || is_resolved || (!error.is_ok() && error.code != ErrorCode::Unavailable);
    }
  };

  // The number of answers from the cluster of contact; 0 if contact has not answered.
  [[nodiscard]] std::size_t count_agreeing_answers(const Contact& contact) const {
    return std::ranges::count_if(contacts_, [&](const Contact& other) {
      return contact.description && other.description &&
             contact.description->map.cluster_id == other.description->map.cluster_id;
    });
  }

  [[nodiscard]] bool is_decided() const {
    const bool has_answer = std::ranges::any_of(
        contacts_, [](const Contact& contact) { return contact.description.has_value(); });
    const std::size_t contact_count = std::ranges::count(contacts_, false, &Contact::is_resolved);
    return std::ranges::all_of(contacts_,
                               [&](const Contact& contact) {
                                 return contact.is_finished() ||
                                        (has_answer && !contact.error.is_ok());
                               }) ||
           std::ranges::any_of(contacts_, [&](const Contact& contact) {
             return 2 * count_agreeing_answers(contact) > contact_count;
           });
  }

  void connect_due_contacts() {
    for (std::size_t index = 0; index < contacts_.size(); ++index) {
      Contact& contact = contacts_[index];
      if (contact.connection != ConnectionId::None || contact.retry_time > loop_.get_time()) {
        continue;
      }
      if (!parse_endpoint(contact.address)) {
        contact.retry_time = Instant::max();
        resolver_.resolve_address(contact.address, [this, index](const auto& endpoints) {
          add_resolved_contacts(index, endpoints);
        });
      } else if (!contact.is_finished()) {
        contact.connection = transport_.open_connection(contact.address, *this);
        transport_.send_message(contact.connection, Hello{});
        loop_.wake_up();
      }
    }
  }

  // The addresses of a host name may be several nodes, in any order. Each must answer only once.
  void add_resolved_contacts(std::size_t index, const Result<std::vector<Endpoint>>& endpoints) {
    contacts_[index].retry_time = loop_.get_time() + retry_interval;
    if (!endpoints.is_ok()) {
      contacts_[index].error = {ErrorCode::Unavailable, endpoints.get_status().message};
      return;
    }
    contacts_[index].is_resolved = true;
    const std::string source = contacts_[index].address;
    for (const Endpoint& endpoint : *endpoints) {
      const std::string address =
          format_address(endpoint.format_host(), parse_address(source)->port);
      if (std::ranges::count(contacts_, address, &Contact::address) == 0) {
        contacts_.push_back({.address = address, .source = source});
      }
    }
  }

  [[nodiscard]] Result<ClusterDescription> choose_description(Duration timeout) const {
    const Contact& best = *std::ranges::max_element(contacts_, {}, [&](const Contact& contact) {
      return std::pair(count_agreeing_answers(contact),
                       contact.description ? contact.description->map.version : 0);
    });
    if (!best.description) {
      return make_failure(timeout);
    }
    const ClusterId cluster_id = best.description->map.cluster_id;
    for (const Contact& other : contacts_) {
      if (other.description && other.description->map.cluster_id != cluster_id &&
          count_agreeing_answers(other) == count_agreeing_answers(best)) {
        return make_error(ErrorCode::InvalidArgument, "{} belongs to {}, but {} to {}",
                          best.format_name(), describe_cluster(cluster_id), other.format_name(),
                          describe_cluster(other.description->map.cluster_id));
      }
    }
    return *best.description;
  }

  [[nodiscard]] Status make_failure(Duration timeout) const {
    ErrorCode code = ErrorCode::Unavailable;
    std::vector<std::string> causes;
    for (const Contact& contact : contacts_) {
      if (contact.is_resolved) {
        continue;
      }
      code = contact.is_finished() ? contact.error.code : code;
      causes.push_back(fmt::format("{}: {}", contact.format_name(),
                                   contact.error.is_ok() ? "no answer" : contact.error.message));
    }
    return code == ErrorCode::Unavailable
               ? make_error(code, "no node answered within {} ms ({})", timeout.count() / 1000,
                            fmt::join(causes, "; "))
               : make_error(code, "no node accepts this client ({})", fmt::join(causes, "; "));
  }

  Contact& end_attempt(ConnectionId connection, Status error) {
    Contact& contact = *std::ranges::find(contacts_, connection, &Contact::connection);
    contact.connection = ConnectionId::None;
    contact.retry_time = loop_.get_time() + retry_interval;
    contact.error = std::move(error);
    return contact;
  }

  void handle_open(ConnectionId connection) override { open_connections_.insert(connection); }

  void handle_frame(ConnectionId connection, std::string_view payload) override {
    const auto type = get_frame_type<MessageType>(payload);
    if (ClusterDescription description; type == ClusterDescription::type &&
                                        decode_frame(payload, description) &&
                                        is_valid(description)) {
      end_attempt(connection, {}).description = std::move(description);
      deadline_ = std::min(deadline_, loop_.get_time() + confirmation_timeout);
    } else if (Refusal refusal; type == Refusal::type && decode_frame(payload, refusal)) {
      end_attempt(connection, {refusal.code, std::string(refusal.message)});
    } else {
      end_attempt(connection, {ErrorCode::InvalidArgument, "the answer is not that of a node"});
    }
    transport_.close_connection(connection);
  }

  void handle_close(ConnectionId connection, const Status& reason) override {
    const bool is_unauthorized = reason.code == ErrorCode::Unauthorized;
    const bool may_lack_tls = open_connections_.erase(connection) > 0 && !uses_tls_;
    end_attempt(connection,
                {is_unauthorized ? reason.code : ErrorCode::Unavailable,
                 reason.message + (may_lack_tls ? ", as if the node required credentials" : "")});
  }

  const bool uses_tls_;
  EventLoop loop_;
  TcpTransport transport_;
  Resolver resolver_;
  std::vector<Contact> contacts_;
  std::set<ConnectionId> open_connections_;
  Instant deadline_;
};

}  // namespace

Result<ClusterDescription> fetch_description(const std::vector<std::string>& addresses,
                                             const Security& security, Duration timeout) {
  CHECK_INVARIANT(!addresses.empty(), "addresses is empty");
  return DescriptionPoll(addresses, security).run_poll(timeout);
}

}  // namespace tandemkv
