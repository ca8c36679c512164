#include "shard/locks/cancellation_deferrals.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

class CancellationDeferralsTest : public testing::Test, public Clock, public Transport {
 protected:
  [[nodiscard]] Instant get_time() const override { return now_; }
  [[nodiscard]] Duration get_wall_time() const override { return {}; }

  ConnectionId open_connection(const std::string&, TransportHandler&) override { return {}; }
  void close_connection(ConnectionId) override {}
  ByteBuffer* get_output(ConnectionId) override { return nullptr; }
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId) const override { return 0; }
  [[nodiscard]] Rights get_rights(ConnectionId) const override { return {}; }
  void set_frame_limit(ConnectionId, std::size_t) override {}
  [[nodiscard]] std::size_t get_partial_frame_bytes(ConnectionId) const override {
    return partial_frame_bytes_;
  }

  void add_deferral(bool is_renewed) {
    deferrals_.add_deferral(ConnectionId{1},
                            {.id = id_, .max_lock_wait_ms = 5000, .is_renewed = is_renewed});
  }

  // Calls action(elapsed_time) every 100 ms, and returns the duration of the deferral.
  Duration measure_deferral(const auto& action) {
    const Instant start_time = now_;
    for (; deferrals_.is_deferred(id_); now_ += 100ms) {
      action(now_ - start_time);
      deferrals_.run_timers();
    }
    return now_ - start_time;
  }

  Instant now_;
  std::size_t partial_frame_bytes_ = 0;
  RequestId id_{.sequence = 1};
  Settings settings_;
  CancellationDeferrals deferrals_{*this, *this, settings_};
};

TEST_F(CancellationDeferralsTest, EndsOneLockTimeoutAfterLastRenewal) {
  settings_.lock_timeout = 700ms;
  add_deferral(true);
  EXPECT_EQ(measure_deferral([&](Duration elapsed_time) {
              if (elapsed_time <= 2s) {
                add_deferral(true);
              }
            }),
            2700ms);
}

TEST_F(CancellationDeferralsTest, RenewalsDoNotMoveDeadline) {
  settings_.lock_timeout = 10ms;
  add_deferral(true);
  EXPECT_EQ(measure_deferral([&](Duration) { add_deferral(true); }), 5s);
}

TEST_F(CancellationDeferralsTest, LastsWhileLargeFrameArrives) {
  add_deferral(true);
  EXPECT_EQ(measure_deferral(
                [&](Duration elapsed_time) { partial_frame_bytes_ += elapsed_time <= 2s ? 1 : 0; }),
            2s + settings_.lock_timeout);
}

// A client of release 0.3.1.
TEST_F(CancellationDeferralsTest, KeepsDeadlineOfClientThatDoesNotRenew) {
  add_deferral(false);
  partial_frame_bytes_ = 1;
  EXPECT_EQ(measure_deferral([](Duration) {}), 5s);
}

}  // namespace
}  // namespace tandemkv
