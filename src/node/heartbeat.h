#pragma once

#include "common/disk_budget.h"
#include "common/fitness.h"
#include "common/stored_settings.h"
#include "common/types.h"
#include "wal/wal_format.h"
#include "wire/messages.h"

namespace tandemkv {

struct HealthReport {
  // These three describe the sender.
  Fitness fitness = Fitness::Fit;
  std::uint32_t disk_delay_ms = 0;  // H2: of its slowest recent disk operation.
  std::uint32_t loop_delay_ms = 0;  // B5: how late its recent ticks were.
  // These two describe the receiver.
  std::uint32_t leader_backoff_ms =
      0;  // H3: what remains after the outages that the sender has seen.
  // H4: since a client last told the sender that it cannot reach the receiver.
  std::uint32_t client_report_age_ms = UINT32_MAX;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.fitness, self.disk_delay_ms, self.loop_delay_ms, self.leader_backoff_ms,
          self.client_report_age_ms);
  }
};

struct Heartbeat {
  static constexpr MessageType type = MessageType::Heartbeat;
  bool hears_receiver = false;  // Frames of the receiver reach the sender.
  bool needs_link = false;
  bool is_stopping = false;
  bool requests_reply =
      false;                  // X3, X7: a request waits for a new sample of the receiver's clocks.
  Epoch epoch = Epoch::None;  // The highest that the sender has seen in any shard.
  std::int64_t send_time_us = 0;  // On the sender's monotonic clock.
  // The receiver's last send_time_us plus the time since it arrived. 0 unless hears_receiver.
  std::int64_t echo_time_us = 0;
  // X1: the Unix time by the sender's wall clock, and its steady time.
  std::int64_t wall_time_us = 0;
  std::int64_t steady_time_us = 0;
  HealthReport health;
  DiskState disk;
  std::uint64_t write_rate_plus_one = 0;  // B8: of PeerState::write_rate, so 0 is unlimited.
  // X7: increases with each heartbeat.
  std::int64_t sample_sequence = 0;
  std::int64_t heard_sample_sequence = 0;  // The receiver's last sample_sequence.
  NodeLoad load;
  bool has_clock_quorum = false;
  WalBoundary wal_end;  // V4: the durable end of the sender's WAL, only with replica_count = 1.
  BootId boot_id = BootId::None;  // The sender's, only on a connection that the receiver opened.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.hears_receiver, self.needs_link, self.is_stopping, self.requests_reply, self.epoch,
          self.send_time_us, self.echo_time_us, self.wall_time_us, self.steady_time_us, self.health,
          self.disk, self.write_rate_plus_one, self.sample_sequence, self.heard_sample_sequence,
          self.load, self.has_clock_quorum, self.disk.lacks_outcome_space, self.wal_end);
    visit.visit_added_if(self.boot_id != BootId::None, self.boot_id);
  }
};

// Follows the Hello of a link, and each change. So a candidate has the settings and the cluster
// version of its voters.
struct SettingsNotice {
  static constexpr MessageType type = MessageType::SettingsNotice;
  StoredSettings settings;
  ClusterVersion cluster_version = min_cluster_version;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.settings);
    visit.visit_added(self.cluster_version);
  }
};

}  // namespace tandemkv
