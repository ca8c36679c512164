#pragma once

#include "common/stored_settings.h"
#include "common/types.h"
#include "wire/messages.h"

namespace tandemkv {

struct Heartbeat {
  static constexpr MessageType type = MessageType::Heartbeat;
  bool hears_receiver = false;  // Frames of the receiver reach the sender.
  bool needs_link = false;
  bool is_stopping = false;
  bool requests_reply = false;    // X3: a request waits for a new sample of the receiver's clocks.
  Epoch epoch = Epoch::None;      // The highest that the sender has seen in any shard.
  std::int64_t send_time_us = 0;  // On the sender's monotonic clock.
  // The receiver's last send_time_us plus the time since it arrived. 0 unless hears_receiver.
  std::int64_t echo_time_us = 0;
  // X1: the Unix time by the sender's wall clock, and its steady time.
  std::int64_t wall_time_us = 0;
  std::int64_t steady_time_us = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.hears_receiver, self.needs_link, self.is_stopping, self.requests_reply, self.epoch,
          self.send_time_us, self.echo_time_us, self.wall_time_us, self.steady_time_us);
  }
};

// Follows the Hello of a link, and each change. So a candidate has the settings of its voters.
struct SettingsNotice {
  static constexpr MessageType type = MessageType::SettingsNotice;
  StoredSettings settings;

  static void visit_fields(auto& self, auto& visit) { visit(self.settings); }
};

}  // namespace tandemkv
