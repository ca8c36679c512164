// Usage: trade CONFIG. Sells seller's sword to buyer for 30 coins and prints the outcome.

#include <tandemkv/client.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  auto client = tandemkv::Client::open_cluster(argument_count > 1 ? arguments[1] : "cluster.toml");
  if (!client.is_ok()) {
    std::cerr << client.get_status().message << '\n';
    return 1;
  }
  const tandemkv::Reply reply =
      client->open_session().execute_request(tandemkv::Request()
                                                 .require_exists("seller", "item:sword")
                                                 .require_at_least("buyer", "coins", 30)
                                                 .delete_field("seller", "item:sword")
                                                 .set_field("buyer", "item:sword", "1")
                                                 .increment_field("buyer", "coins", -30)
                                                 .increment_field("seller", "coins", 30)
                                                 .set_timeout(std::chrono::seconds(20)));
  std::cout << tandemkv::get_error_name(reply.status.code) << '\n';
}
