#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "player_session.h"
#include "tandemkv/client.h"

namespace game {

// The game's rules. Records:
//
//   player:NAME          position, coins, item:ITEM (a count), offer:ITEM (a price), escrow:AUCTION
//   login:{player:NAME}  owner; this lock expires unless its game server renews it
//   fence:{player:NAME}  token of the last login; it has no deadline, so its test needs no clock
//   channel:NAME         messages, a capped list
//   auction:NAME         seller, item, price, bidder, and open until it closes
class Player {
 public:
  Player(tandemkv::Client& client, const std::string& name);

  // Fails with ConditionFailed while another game server holds the login lock.
  tandemkv::Status log_in();
  tandemkv::Status log_out();
  // Does nothing if the lock was renewed recently.
  tandemkv::Status renew_login();

  tandemkv::Status set_position(const std::string& position);
  tandemkv::Status send_message(const std::string& channel, const std::string& text);
  tandemkv::Reply read_messages(const std::string& channel);
  tandemkv::Reply read_state();

  tandemkv::Status buy_item(const std::string& item);
  // Buys item once per order_id. After a crash, another game server repeats the call: it finishes
  // the purchase, or gets the outcome of the first attempt. It needs no login.
  tandemkv::Reply fulfill_order(const std::string& order_id, const std::string& item);
  tandemkv::Status offer_item(const std::string& item, std::int64_t price);
  tandemkv::Status accept_offer(const std::string& seller, const std::string& item,
                                std::int64_t price);

  tandemkv::Status open_auction(const std::string& auction, const std::string& item);
  tandemkv::Status place_bid(const std::string& auction, std::int64_t amount);
  tandemkv::Status close_auction(const std::string& auction);
  // After the close: pays for the item if this player won, and refunds the rest of the escrow.
  tandemkv::Status settle_bids(const std::string& auction);

 private:
  // Returns a request that applies only until another game server logs the player in.
  [[nodiscard]] tandemkv::Request make_fenced_request(
      tandemkv::Consistency consistency = tandemkv::Consistency::Strong) const;

  std::string name_;
  std::string key_;
  std::string lock_key_;
  std::string fence_key_;
  PlayerSession session_;
  std::chrono::steady_clock::time_point renewal_time_;
};

}  // namespace game
