#pragma once

#include <cstddef>
#include <map>

#include "common/config.h"
#include "common/types.h"
#include "net/transport.h"
#include "wire/messages.h"

namespace tandemkv {

// T10: the ids that no other shard may cancel yet. Only a leader keeps this state. A deferral that
// is dropped or lost only costs its transaction another attempt.
class CancellationDeferrals {
 public:
  CancellationDeferrals(const Clock& clock, const Transport& transport, const Settings& settings)
      : clock_(clock), transport_(transport), settings_(settings) {}

  // request is a DeferCancellation. A repeat renews the deferral, but does not move its deadline.
  void add_deferral(ConnectionId connection, const ClientRequest& request);
  [[nodiscard]] bool is_deferred(const RequestId& id) const;
  void run_timers();

 private:
  struct Deferral {
    Instant deadline;
    Instant renewal_deadline;  // At most deadline.
    ConnectionId connection = ConnectionId::None;
    std::size_t partial_frame_bytes = 0;  // Of connection, at the last tick.
  };

  void renew_deferral(Deferral& deferral) const;

  const Clock& clock_;
  const Transport& transport_;
  const Settings& settings_;
  std::map<RequestId, Deferral> deferrals_;
};

}  // namespace tandemkv
