#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "data/footprint_table.h"
#include "gateway/command.h"

namespace tandemkv::gateway {

// R5: the indeterminate writes that can still take effect. Each keeps its session, so a flush of
// that session waits for it, and its connection continues in a new one.
//
// A write precedes the later commands of its connection, and those of the successors: the
// connections that the same host opens after its timeout. One of them can be the silent
// reconnection of the client library, even before the gateway sees the first connection end.
class UnresolvedWrites {
 public:
  explicit UnresolvedWrites(const ClientCore& client) : client_(client) {}

  // Call at the reply to a request of state.session. It has no effect unless that is unresolved.
  void add_write(const ConnectionState& state, const Request& request);
  // The successors of state's connection have ids above last_id.
  void add_successors(const ConnectionState& state, std::uint64_t last_id);
  void remove_resolved_writes();

  // These return the session of a write that precedes the next command of state's connection.
  [[nodiscard]] std::optional<SessionId> find_write(const ConnectionState& state) const;
  [[nodiscard]] std::optional<SessionId> find_conflict(const ConnectionState& state,
                                                       const Request& request) const;
  [[nodiscard]] bool has_own_write(const ConnectionState& state) const;

 private:
  struct Write {
    std::string remote;
    std::uint64_t last_unrelated_id = UINT64_MAX;  // Of the connections of remote.
    std::vector<std::uint64_t> footprint_ids;
  };
  using WriteId = std::pair<std::uint64_t, SessionId>;  // The first is its connection's id.
  struct Footprint {
    WriteId write_id;
    std::string operations;

    [[nodiscard]] std::string_view get_operations() const { return operations; }
  };

  [[nodiscard]] bool is_predecessor(WriteId id, const ConnectionState& state) const;

  const ClientCore& client_;
  std::map<WriteId, Write> writes_;
  FootprintTable<std::uint64_t, Footprint> footprints_;
  std::uint64_t last_footprint_id_ = 0;
};

}  // namespace tandemkv::gateway
