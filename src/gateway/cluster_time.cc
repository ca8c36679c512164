#include "gateway/cluster_time.h"

#include "common/gateway_record.h"

namespace tandemkv::gateway {

// A time to live counts from the cluster time, so the preview of one (G3) shows that time.
Task<ClusterTime::Sample> ClusterTime::read_sample(ProcedureContext& context, std::string key) {
  constexpr std::int64_t time_to_live_ms = 1000;
  constexpr std::uint32_t candidates_per_shard = 8;
  const auto make_name = [&] {
    return fmt::format("{}time:{}", gateway_record_prefix, record_number_);
  };
  for (std::uint32_t count = candidates_per_shard * context.environment.get_data_shard_count();
       count > 0 && key.empty() && !context.environment.has_ready_leader(make_name()); --count) {
    ++record_number_;
  }
  const std::string name = make_name();
  const std::string& record = key.empty() ? name : key;
  Request request;
  request.permit_reserved_keys();
  request.add_operation({OperationKind::Preview, record})
      .add_operation({OperationKind::GetVersion, record})
      .add_operation({OperationKind::Set, record, name})
      .add_operation({OperationKind::ExpireAfter, record, {}, {}, time_to_live_ms})
      .add_operation({OperationKind::GetExpiry, record});
  try {
    const Reply reply = co_await context.require_success(std::move(request));
    const std::int64_t time_ms = reply.results.back().get_integer().value() - time_to_live_ms;
    co_return Sample{std::chrono::milliseconds(time_ms), context.get_time(),
                     reply.results[1].value.value()};
  } catch (const RequestFailure&) {
    record_number_ += key.empty() ? 1 : 0;  // The next command tries another shard.
    throw;
  }
}

ClusterTime::UnixTime ClusterTime::extrapolate_time(const Sample& sample, Instant now) {
  // A larger step back is a correction of the nodes' clocks, which must not stop the time.
  constexpr UnixTime max_hidden_step = std::chrono::seconds(1);
  const UnixTime time = sample.time + std::chrono::floor<UnixTime>(now - sample.arrival_time);
  last_time_ =
      time <= last_time_ && last_time_ - time < max_hidden_step ? last_time_ + UnixTime(1) : time;
  return last_time_;
}

}  // namespace tandemkv::gateway
