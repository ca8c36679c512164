#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/types.h"

namespace tandemkv {

// The addresses at which one node reaches the others.
class AddressBook {
 public:
  void set_address(NodeId node, std::string address) { addresses_[node] = std::move(address); }
  // Keeps a known address.
  void add_address(NodeId node, std::string_view address) { addresses_.try_emplace(node, address); }
  // Empty if unknown.
  [[nodiscard]] std::string get_address(NodeId node) const {
    const auto address = addresses_.find(node);
    return address == addresses_.end() ? std::string() : address->second;
  }

 private:
  std::map<NodeId, std::string> addresses_;
};

}  // namespace tandemkv
