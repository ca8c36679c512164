#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>

#include "tandemkv/client.h"

namespace game {

// The session of one player, with the handling of every error that a failover can cause.
class PlayerSession {
 public:
  PlayerSession(tandemkv::Client& client, const std::string& player_name);

  // For a read, or a strong write that is harmless to repeat. Retries until the outcome is known.
  tandemkv::Reply run_repeatable(const tandemkv::Request& request);
  // For a causal write. It is submitted again if a failover loses it, but not after Indeterminate,
  // since it may then have been applied.
  tandemkv::Reply run_causal_write(const tandemkv::Request& request);
  // For a strong write that must not be applied twice. It is retried with an idempotency key.
  tandemkv::Status run_once(tandemkv::Request request);
  // The same with an id that outlives this process, so that any game server can repeat request.
  // By default, the id never expires.
  tandemkv::Reply run_once(
      tandemkv::Request request, const std::string& id,
      std::chrono::milliseconds id_lifetime = std::chrono::milliseconds::max());
  // Returns when the causal writes are committed.
  tandemkv::Status flush_writes();

  // Random, and so unique among all game servers.
  [[nodiscard]] const std::string& get_token() const { return token_; }

 private:
  // Returns an id that is unique among all game servers.
  std::string make_write_id();
  // Calls execute until it returns a reply that is not worth another attempt.
  tandemkv::Reply retry_call(bool is_repeatable, const std::function<tandemkv::Reply()>& execute);
  void queue_lost_writes(const tandemkv::Reply& reply);
  // Returns the transient error that stopped it, if any.
  tandemkv::Reply restore_lost_writes();

  tandemkv::Session session_;
  std::string token_;
  std::string player_key_;
  std::uint64_t write_count_ = 0;
  std::map<tandemkv::RequestNumber, tandemkv::Request> uncommitted_writes_;
  std::deque<tandemkv::Request> lost_writes_;  // No other request runs before these.
};

}  // namespace game
