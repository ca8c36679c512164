#include "bench/report.h"

#include <fmt/format.h>

#include <algorithm>

namespace tandemkv::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t phase_label = 0;
constexpr std::size_t group_label = 1;
constexpr std::size_t step_label = 2;
constexpr std::size_t path_label = 3;

double divide_or_zero(auto dividend, auto divisor) {
  return divisor == 0 ? 0 : static_cast<double>(dividend) / static_cast<double>(divisor);
}

// Sums of statistics by path, and by the consistency "causal" or "strong".
using PathTotals = std::map<std::string, LatencyStatistics>;

void add_to_totals(PathTotals& totals, const std::string& path,
                   const LatencyStatistics& statistics) {
  totals[path].merge_from(statistics);
  totals[path.starts_with("causal") ? "causal" : "strong"].merge_from(statistics);
}

Json describe_statistics(const LatencyStatistics& statistics, double seconds) {
  const FineHistogram& latencies = statistics.latencies_us;
  return {{"count", latencies.get_count()},
          {"completed_ops_per_second",
           divide_or_zero(latencies.get_count() - statistics.failed_count, seconds)},
          {"failed_count", statistics.failed_count},
          {"condition_failed_count", statistics.condition_failed_count},
          {"fast_path_count", statistics.fast_path_count},
          {"p50_us", latencies.get_percentile(50)},
          {"p99_us", latencies.get_percentile(99)},
          {"completed_p99_us",
           latencies.get_percentile(
               99 * (1 - divide_or_zero(statistics.failed_count, latencies.get_count())))},
          {"p999_us", latencies.get_percentile(99.9)},
          {"max_us", latencies.get_max()}};
}

Json describe_totals(const PathTotals& totals, double seconds) {
  Json descriptions = Json::object();
  for (const auto& [name, statistics] : totals) {
    descriptions[name] = describe_statistics(statistics, seconds);
  }
  return descriptions;
}

void add_latencies(const RunResult& result, Json& report) {
  PathTotals paths;
  PathTotals steps;
  std::map<std::string, std::map<std::string, PathTotals>> phases;
  std::map<std::string, PathTotals> phase_steps;
  for (const auto& [labels, statistics] : result.latencies) {
    add_to_totals(paths, labels[path_label], statistics);
    add_to_totals(phases[labels[phase_label]][labels[group_label]], labels[path_label], statistics);
    steps[labels[step_label]].merge_from(statistics);
    phase_steps[labels[phase_label]][labels[step_label]].merge_from(statistics);
  }
  const double seconds = result.duration_seconds;
  const Json path_descriptions = describe_totals(paths, seconds);
  report["offered_ops_per_second"] = divide_or_zero(
      paths["causal"].latencies_us.get_count() + paths["strong"].latencies_us.get_count(), seconds);
  report["completed_ops_per_second"] = divide_or_zero(result.completed_count, seconds);
  for (const char* path : {"causal", "strong", "transaction"}) {
    const Json description = describe_statistics(paths[path], seconds);
    for (const char* member : {"p50_us", "p99_us", "completed_p99_us", "p999_us", "max_us"}) {
      report[fmt::format("{}_{}", path, member)] = description[member];
    }
  }
  const LatencyStatistics& strong_writes = paths["strong_write"];
  report["fast_path_ratio"] =
      divide_or_zero(strong_writes.fast_path_count, strong_writes.latencies_us.get_count());
  report["conflict_free_fast_path_ratio"] =
      divide_or_zero(result.conflict_free_fast_count, result.conflict_free_write_count);
  report["failed_operation_count"] = paths["causal"].failed_count + paths["strong"].failed_count;
  report["paths"] = path_descriptions;
  report["steps"] = describe_totals(steps, seconds);
  report["phases"] = Json::object();
  for (const auto& [phase, phase_seconds] : result.phase_seconds) {
    report["phase_steps"][phase] = describe_totals(phase_steps[phase], phase_seconds);
    for (const auto& [group, totals] : phases[phase]) {
      report["phases"][phase][group] = describe_totals(totals, phase_seconds);
    }
  }
}

void add_resources(const RunResult& result, Json& report) {
  report["server_cpu_seconds"] = result.server_cpu_seconds;
  report["ops_per_server_core_second"] =
      divide_or_zero(result.completed_count, result.server_cpu_seconds);
  report["client_cpu_seconds"] = result.client_cpu_seconds;
  report["fsync_p99_us"] = result.fsync_p99_us;
  report["resources"] = nlohmann::json(result.resource_samples);
  for (const std::string member : {"server_resident_bytes", "max_node_resident_bytes",
                                   "client_resident_bytes", "max_node_pending_entry_count"}) {
    std::uint64_t peak = 0;
    for (const Json& sample : report["resources"]) {
      peak = std::max(peak, sample[member].get<std::uint64_t>());
    }
    report["peak_" + member] = peak;
  }
}

void add_shards(const RunResult& result, Json& report) {
  Json shards = Json::array();
  double max_unavailable_ms = 0;
  for (const ShardStatistics& shard : result.shards) {
    const double unavailable_ms = divide_or_zero(shard.max_unavailable_us, 1000);
    max_unavailable_ms = std::max(max_unavailable_ms, unavailable_ms);
    shards.push_back({{"count", shard.latencies_us.get_count()},
                      {"p99_us", shard.latencies_us.get_percentile(99)},
                      {"max_unavailable_ms", unavailable_ms},
                      {"max_unavailable_start_seconds", shard.max_unavailable_start_seconds}});
  }
  report["max_unavailable_ms"] = max_unavailable_ms;
  report["shards"] = shards;
}

void add_timeline(const RunResult& result, Json& report) {
  Json timeline = Json::array();
  for (const TimelineBucket& bucket : result.timeline) {
    timeline.push_back(
        {{"time_seconds", divide_or_zero(timeline.size(), 1 / timeline_bucket_seconds)},
         {"completed_count", bucket.completed_count},
         {"failed_count", bucket.failed_count},
         {"causal_p50_us", bucket.causal_latencies_us.get_percentile(50)},
         {"causal_p99_us", bucket.causal_latencies_us.get_percentile(99)},
         {"causal_histogram", bucket.causal_latencies_us.list_buckets()},
         {"strong_p50_us", bucket.strong_latencies_us.get_percentile(50)},
         {"strong_p99_us", bucket.strong_latencies_us.get_percentile(99)},
         {"fast_path_ratio", divide_or_zero(bucket.fast_path_count, bucket.strong_write_count)}});
  }
  report["timeline"] = timeline;
}

std::uint64_t count_expected_messages(const NotificationStatistics& statistics) {
  std::uint64_t count = 0;
  for (const SubscribedRecord& record : statistics.records) {
    count += record.client_count * record.message_count;
  }
  return count;
}

void add_notifications(const RunResult& result, Json& report) {
  const NotificationStatistics& statistics = result.notifications;
  if (!statistics.records.empty()) {
    report["notifications"] = {{"per_second", divide_or_zero(statistics.latencies_us.get_count(),
                                                             result.duration_seconds)},
                               {"callbacks_per_second",
                                divide_or_zero(statistics.callback_count, result.duration_seconds)},
                               {"p50_us", statistics.latencies_us.get_percentile(50)},
                               {"p99_us", statistics.latencies_us.get_percentile(99)},
                               {"received_count", statistics.received_count},
                               {"expected_count", count_expected_messages(statistics)},
                               {"gap_count", statistics.gap_count}};
  }
}

void add_audit(const RunResult& result, Json& report) {
  Violations violations = result.violations;
  const bool is_audited = result.audit_workers.size() == result.worker_count;
  const bool has_replies = result.run_workers.size() == result.worker_count;
  if (is_audited) {
    violations.merge_from(result.ledger.find_violations(has_replies));
  }
  if (const std::uint64_t expected_count = count_expected_messages(result.notifications);
      has_replies && result.errors.empty() && result.lost_causal_write_count == 0 &&
      result.notifications.gap_count == 0 &&
      result.notifications.received_count != expected_count) {
    violations.add_violation(fmt::format("the subscribed clients received {} messages; expected {}",
                                         result.notifications.received_count, expected_count));
  }
  report["audit_scope"] = !is_audited ? "none" : has_replies ? "full" : "invariants";
  report["audited_record_count"] = result.audited_record_count;
  report["unknown_outcome_count"] = result.unknown_outcome_count;
  report["unverified_bucket_count"] = result.ledger.count_uncertain_buckets();
  report["violation_count"] = violations.violation_count;
  report["violations"] = violations.messages;
}

std::string format_table_row(std::string_view name, const Json& row) {
  const auto get_count = [&](const char* member) { return row[member].get<std::uint64_t>(); };
  return fmt::format("  {:<34} {:>9.0f} {:>8} {:>8} {:>8} {:>9} {:>7}\n", name,
                     row["completed_ops_per_second"].get<double>(), get_count("p50_us"),
                     get_count("p99_us"), get_count("p999_us"), get_count("max_us"),
                     get_count("failed_count"));
}

std::string format_tables(const Json& report) {
  std::string text;
  const auto add_heading = [&](std::string_view title) {
    text += fmt::format("\n{:<36} {:>9} {:>8} {:>8} {:>8} {:>9} {:>7}\n", title, "ops/s", "p50 us",
                        "p99 us", "p99.9 us", "max us", "failed");
  };
  for (const auto& [title, member] : {std::pair("Step", "steps"), std::pair("Path", "paths")}) {
    add_heading(title);
    for (const auto& [name, row] : report[member].items()) {
      text += format_table_row(name, row);
    }
  }
  const Json& phases = report["phases"];
  if (phases.size() > 1 || phases.front().size() > 1) {
    add_heading("Phase and group");
    for (const auto& [phase, groups] : phases.items()) {
      for (const auto& [group, paths] : groups.items()) {
        for (const char* path : {"causal", "strong"}) {
          if (paths.contains(path)) {
            text += format_table_row(fmt::format("{} {} {}", phase, group, path), paths[path]);
          }
        }
      }
    }
  }
  return text;
}

std::string format_measurements(const Json& report) {
  const auto get_number = [&](const char* member) { return report[member].get<double>(); };
  const auto get_mebibytes = [&](const char* member) { return get_number(member) / (1 << 20); };
  std::string text = fmt::format(
      "{:g} s, {:.0f} sessions, {:.0f} clients\n{}\n"
      "Throughput          {:.0f} operations/s completed of {:.0f} offered\n"
      "Server CPU          {:.2f} cores, {:.0f} operations per core-second\n"
      "Generator           {:.2f} cores, p99 delay {:.0f} us\n"
      "Peak memory         {:.0f} MiB in the servers, {:.0f} MiB in this process\n"
      "Peak backlog        {:.0f} pending entries on one node\n"
      "WAL fsync p99       {:.0f} us\n"
      "Fast path           {:.1f}% of single-shard strong writes, {:.1f}% of conflict-free ones\n"
      "Longest outage      {:.1f} ms on one shard\n"
      "Lost causal writes  {:.0f}\n"
      "Failed operations   {:.0f}\n",
      get_number("duration_seconds"), get_number("session_count"), get_number("client_count"),
      format_tables(report), get_number("completed_ops_per_second"),
      get_number("offered_ops_per_second"),
      get_number("server_cpu_seconds") / get_number("duration_seconds"),
      get_number("ops_per_server_core_second"),
      get_number("client_cpu_seconds") / get_number("duration_seconds"),
      get_number("generator_delay_p99_us"), get_mebibytes("peak_server_resident_bytes"),
      get_mebibytes("peak_client_resident_bytes"), get_number("peak_max_node_pending_entry_count"),
      get_number("fsync_p99_us"), 100 * get_number("fast_path_ratio"),
      100 * get_number("conflict_free_fast_path_ratio"), get_number("max_unavailable_ms"),
      get_number("lost_causal_write_count"), get_number("failed_operation_count"));
  for (const auto& [code, error] : report["errors"].items()) {
    text += fmt::format("  {:<18}{}, such as: {}\n", code, error["count"].dump(),
                        error["example"].get<std::string>());
  }
  if (report.contains("notifications")) {
    const auto get_member = [&](const char* name) {
      return report["notifications"][name].get<double>();
    };
    text += fmt::format(
        "Notifications       {:.0f}/s for {:.0f} callbacks/s, p50 {:.0f} us, p99 {:.0f} us, {:.0f} "
        "gaps\n",
        get_member("per_second"), get_member("callbacks_per_second"), get_member("p50_us"),
        get_member("p99_us"), get_member("gap_count"));
  }
  if (report["late_worker_count"] != 0) {
    text += fmt::format("Late workers        {:.0f}, which offered no load\n",
                        get_number("late_worker_count"));
  }
  if (report.contains("idle_round_trip_us")) {
    text += fmt::format("Idle round trip     {:.0f} us\n", get_number("idle_round_trip_us"));
  }
  return text;
}

}  // namespace

Json make_report(const RunResult& result) {
  Json report = {{"workload", result.workload_name},
                 {"run_id", result.run_id},
                 {"duration_seconds", result.duration_seconds},
                 {"worker_count", result.run_workers.size()},
                 {"late_worker_count", result.late_worker_count},
                 {"session_count", result.session_count},
                 {"client_count", result.client_count}};
  add_audit(result, report);
  report["lost_causal_write_count"] = result.lost_causal_write_count;
  report["errors"] = nlohmann::json(result.errors);
  report["generator_delay_p99_us"] = result.generator_delays_us.get_percentile(99);
  if (result.idle_round_trips_us.get_count() > 0) {
    report["idle_round_trip_us"] = result.idle_round_trips_us.get_percentile(50);
  }
  add_latencies(result, report);
  add_notifications(result, report);
  add_resources(result, report);
  add_shards(result, report);
  add_timeline(result, report);
  return report;
}

std::string format_report(const Json& report) {
  std::string text = fmt::format("Workload {}, run {}\n", report["workload"].get<std::string>(),
                                 report["run_id"].get<std::string>());
  if (!report["phases"].empty()) {
    text += format_measurements(report);
  }
  const auto scope = report["audit_scope"].get<std::string>();
  const bool has_violations = report["violation_count"] != 0;
  text += fmt::format(
      "Audit               {} (scope {}): {} violations, {} records read, {} unknown outcomes\n",
      has_violations    ? "FAILED"
      : scope == "none" ? "not run"
                        : "passed",
      scope, report["violation_count"].dump(), report["audited_record_count"].dump(),
      report["unknown_outcome_count"].dump());
  for (const Json& message : report["violations"]) {
    text += fmt::format("  {}\n", message.get<std::string>());
  }
  return text;
}

}  // namespace tandemkv::bench
