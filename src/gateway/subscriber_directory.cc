#include "gateway/subscriber_directory.h"

#include "common/keys.h"
#include "gateway/record_layout.h"

namespace tandemkv::gateway {
namespace {

// Above the sessions of connections.
constexpr std::uint64_t directory_session = std::uint64_t{1} << 60;
// A crashed gateway's subscribers count for up to three of these.
constexpr std::chrono::seconds renewal_interval(2);

std::string get_list_record() { return fmt::format("{}{{gateways}}", gateway_record_prefix); }

}  // namespace

SubscriberDirectory::SubscriberDirectory(const Environment& environment)
    : state_{.id = directory_session},
      context_(environment, state_, last_request_number_, Protocol::Resp2),
      record_(get_list_record() + environment.run_id) {
  maintenance_.await_ready();
}

void SubscriberDirectory::set_count(const std::string& topic, std::size_t subscriber_count) {
  if (subscriber_count == 0) {
    counts_.erase(topic);
  } else {
    counts_[topic] = static_cast<std::int64_t>(subscriber_count);
  }
  changed_topics_.insert(topic);
  context_.wake_up();
}

Task<> SubscriberDirectory::maintain_record() {
  while (true) {
    co_await context_.wait_until(counts_.empty() ? Instant::max()
                                                 : context_.get_time() + renewal_interval);
    try {
      do {
        co_await write_changes();
      } while (!changed_topics_.empty() || is_record_stale_);
    } catch (const RequestFailure&) {
      is_record_stale_ = true;
    }
  }
}

Task<> SubscriberDirectory::write_changes() {
  Request request;
  if (std::exchange(is_record_stale_, false)) {
    request.delete_record(record_).set_field(record_, content_field, "");
    changed_topics_.clear();
    for (const auto& [topic, count] : counts_) {
      changed_topics_.insert(topic);
    }
  }
  request.require_record(record_).set_field(get_list_record(), record_, "");
  for (std::size_t count = 0; count < max_operation_count / 8 && !changed_topics_.empty();
       ++count) {
    const std::string topic = changed_topics_.extract(changed_topics_.begin()).value();
    counts_.contains(topic) ? request.set_integer(record_, topic, counts_[topic])
                            : request.delete_field(record_, topic);
  }
  request.set_expiry(record_, 3 * renewal_interval);
  const Reply reply = co_await context_.execute_request(std::move(request));
  if (reply.status.code == ErrorCode::InvalidArgument) {
    throw RequestFailure{reply.status};
  }
  is_record_stale_ = !reply.is_ok();
}

Task<SubscriberDirectory::Counts> SubscriberDirectory::read_counts(ProcedureContext& context,
                                                                   Words topics,
                                                                   bool are_prefixes) const {
  const std::set<std::string> distinct_topics(topics.begin(), topics.end());
  Counts sums;
  Request listing;
  listing.get_record(get_list_record());
  const Reply gateways = co_await context.require_success(std::move(listing));
  for (const Field& gateway : gateways.results[0].fields) {
    if (gateway.name == record_) {
      continue;
    }
    Request request;
    for (const std::string& topic : distinct_topics) {
      are_prefixes ? request.get_prefix(gateway.name, topic)
                   : request.get_field(gateway.name, topic);
    }
    request.get_expiry(gateway.name);
    const Reply reply = co_await context.require_success(std::move(request));
    for (auto result = reply.results.begin(); const std::string& topic : distinct_topics) {
      for (const Field& field : result->fields) {
        sums[field.name] += parse_integer(field.value).value_or(0);
      }
      if (const std::optional<std::int64_t> count = result++->get_integer()) {
        sums[topic] += *count;
      }
    }
    if (!reply.results.back().value) {
      Request removal;
      removal.require_no_record(gateway.name).delete_field(get_list_record(), gateway.name);
      co_await context.execute_request(std::move(removal));
    }
  }
  for (const std::string& topic : distinct_topics) {
    for (auto entry = counts_.lower_bound(topic);
         entry != counts_.end() &&
         (are_prefixes ? entry->first.starts_with(topic) : entry->first == topic);
         ++entry) {
      sums[entry->first] += entry->second;
    }
  }
  co_return sums;
}

}  // namespace tandemkv::gateway
