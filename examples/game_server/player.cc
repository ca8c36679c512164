#include "player.h"

#include <map>

namespace game {
namespace {

using namespace std::chrono_literals;
using tandemkv::Consistency;
using tandemkv::ErrorCode;
using tandemkv::OperationKind;
using tandemkv::Reply;
using tandemkv::Request;
using tandemkv::Status;

constexpr auto renewal_interval = 20s;
// The last command may come just before a renewal is due, and 60 idle seconds follow it.
constexpr auto login_lifetime = renewal_interval + 60s;
constexpr std::int64_t initial_coins = 100;
constexpr std::int64_t channel_capacity = 100;

// A brace in the name would give the player's records different tags.
std::string get_player_key(const std::string& name) {
  static const std::map<char, std::string> escapes{
      {'%', "%25"}, {':', "%3A"}, {'{', "%7B"}, {'}', "%7D"}};
  std::string key = "player:";
  for (const char character : name) {
    const auto escape = escapes.find(character);
    key += escape != escapes.end() ? escape->second : std::string(1, character);
  }
  return key;
}
std::string get_auction_key(const std::string& auction) { return "auction:" + auction; }

void add_withdrawal(Request& request, const std::string& key, const std::string& field,
                    std::int64_t amount) {
  request.require_at_least(key, field, amount).increment_field(key, field, -amount);
}

Status add_purchase(Request& request, const std::string& key, const std::string& item) {
  static const std::map<std::string, std::int64_t> prices{
      {"potion", 1}, {"shield", 20}, {"sword", 30}};
  const auto price = prices.find(item);
  if (price == prices.end()) {
    return {ErrorCode::InvalidArgument, "item must be potion, shield or sword"};
  }
  add_withdrawal(request, key, "coins", price->second);
  request.increment_field(key, "item:" + item, 1);
  return {};
}

}  // namespace

Player::Player(tandemkv::Client& client, const std::string& name)
    : name_(name),
      key_(get_player_key(name)),
      lock_key_("login:{" + key_ + "}"),
      fence_key_("fence:{" + key_ + "}"),
      session_(client, name) {}

Request Player::make_fenced_request(Consistency consistency) const {
  Request request(consistency);
  request.require_equal(fence_key_, "token", session_.get_token());
  return request;
}

Status Player::log_in() {
  renewal_time_ = std::chrono::steady_clock::now();
  Request request;
  request.require_no_record(lock_key_)
      .set_field(lock_key_, "owner", session_.get_token())
      .set_expiry(lock_key_, login_lifetime)
      .set_field(fence_key_, "token", session_.get_token())
      // A false condition with a skip_count skips operations instead of failing the request.
      .add_operation({.kind = OperationKind::RequireNoPrefix, .key = key_, .skip_count = 1})
      .set_integer(key_, "coins", initial_coins);
  return session_.run_once(request);
}

Status Player::renew_login() {
  const auto time = std::chrono::steady_clock::now();
  if (time - renewal_time_ < renewal_interval) {
    return {};
  }
  // It also takes the lock again if that has expired, and no other server has logged the player in.
  const Reply reply =
      session_.run_causal_write(make_fenced_request(Consistency::Causal)
                                    .set_field(lock_key_, "owner", session_.get_token())
                                    .set_expiry(lock_key_, login_lifetime));
  if (reply.is_ok()) {
    renewal_time_ = time;
  }
  return reply.status;
}

// A strong write follows all earlier causal writes, so the next game server sees them.
Status Player::log_out() {
  return session_.run_once(
      make_fenced_request().delete_record(lock_key_).delete_record(fence_key_));
}

Status Player::set_position(const std::string& position) {
  return session_
      .run_causal_write(
          make_fenced_request(Consistency::Causal).set_field(key_, "position", position))
      .status;
}

// The channel is on another shard than the token, so only a strong request can require that. After
// a separate test of the token, a delayed or restored write could still follow a takeover.
Status Player::send_message(const std::string& channel, const std::string& text) {
  const std::string channel_key = "channel:" + channel;
  Request request = make_fenced_request();
  request.append_element(channel_key, "messages", name_ + ": " + text, channel_capacity)
      .set_decider(channel_key);
  return session_.run_once(request);
}

Reply Player::read_messages(const std::string& channel) {
  return session_.run_repeatable(Request(Consistency::Causal).get_record("channel:" + channel));
}

Reply Player::read_state() {
  return session_.run_repeatable(Request(Consistency::Causal).get_record(key_));
}

Status Player::buy_item(const std::string& item) {
  Request request = make_fenced_request();
  const Status status = add_purchase(request, key_, item);
  return status.is_ok() ? session_.run_once(request) : status;
}

// Not fenced: every game server must send the same operations, and increments overwrite nothing.
Reply Player::fulfill_order(const std::string& order_id, const std::string& item) {
  Request request;
  const Status status = add_purchase(request, key_, item);
  return status.is_ok() ? session_.run_once(request.get_record(key_), "order:" + order_id)
                        : Reply{status};
}

Status Player::offer_item(const std::string& item, std::int64_t price) {
  return session_.run_once(make_fenced_request().set_integer(key_, "offer:" + item, price));
}

// The two players are usually on different shards, which makes this a transaction.
Status Player::accept_offer(const std::string& seller, const std::string& item,
                            std::int64_t price) {
  const std::string seller_key = get_player_key(seller);
  Request request = make_fenced_request();
  request.require_equal(seller_key, "offer:" + item, std::to_string(price))
      .delete_field(seller_key, "offer:" + item);
  add_withdrawal(request, key_, "coins", price);
  add_withdrawal(request, seller_key, "item:" + item, 1);
  request.increment_field(seller_key, "coins", price).increment_field(key_, "item:" + item, 1);
  return session_.run_once(request);
}

Status Player::open_auction(const std::string& auction, const std::string& item) {
  const std::string auction_key = get_auction_key(auction);
  Request request = make_fenced_request();
  add_withdrawal(request, key_, "item:" + item, 1);
  request.require_no_record(auction_key)
      .set_field(auction_key, "seller", name_)
      .set_field(auction_key, "item", item)
      .set_field(auction_key, "open", "1");
  return session_.run_once(request);
}

// The auction's shard decides the transaction, so bidders never lock the contended record.
Status Player::place_bid(const std::string& auction, std::int64_t amount) {
  const std::string auction_key = get_auction_key(auction);
  Request request = make_fenced_request();
  add_withdrawal(request, key_, "coins", amount);
  request.increment_field(key_, "escrow:" + auction, amount)
      .require_exists(auction_key, "open")
      .require_at_most(auction_key, "price", amount - 1)
      .set_integer(auction_key, "price", amount)
      .set_field(auction_key, "bidder", name_)
      .set_decider(auction_key);
  return session_.run_once(request);
}

Status Player::close_auction(const std::string& auction) {
  const std::string auction_key = get_auction_key(auction);
  Request closure = make_fenced_request();
  closure.require_equal(auction_key, "seller", name_)
      .delete_field(auction_key, "open")
      .get_field(auction_key, "bidder")
      .get_field(auction_key, "item");
  const Reply reply = session_.run_repeatable(closure);
  if (!reply.is_ok()) {
    return reply.status;
  }
  const std::optional<std::string>& item = reply.results.back().value;
  if (reply.results.rbegin()[1].value || !item) {
    return {};
  }
  // Without a bid, the item returns to the seller.
  Request refund = make_fenced_request();
  refund.require_exists(auction_key, "item")
      .delete_field(auction_key, "item")
      .increment_field(key_, "item:" + *item, 1);
  return session_.run_once(refund);
}

Status Player::settle_bids(const std::string& auction) {
  const std::string auction_key = get_auction_key(auction);
  const std::string escrow_field = "escrow:" + auction;
  // A closed auction's outcome does not change, so the write below need not test it again.
  const Reply outcome = session_.run_repeatable(Request()
                                                    .get_field(key_, escrow_field)
                                                    .get_field(auction_key, "bidder")
                                                    .get_field(auction_key, "price")
                                                    .get_field(auction_key, "seller")
                                                    .get_field(auction_key, "item")
                                                    .require_absent(auction_key, "open"));
  if (!outcome.is_ok()) {
    return outcome.status;
  }
  const auto& results = outcome.results;
  const std::int64_t escrow = results[0].get_integer().value_or(0);
  Request request = make_fenced_request();
  request.require_equal(key_, escrow_field, std::to_string(escrow))
      .delete_field(key_, escrow_field)
      .increment_field(key_, "coins", escrow);
  if (results[1].value == name_) {
    const std::int64_t price = results[2].get_integer().value();
    request.increment_field(key_, "coins", -price)
        .increment_field(get_player_key(results[3].value.value()), "coins", price)
        .increment_field(key_, "item:" + results[4].value.value(), 1);
  }
  return session_.run_once(request);
}

}  // namespace game
