#pragma once

#include <map>
#include <set>
#include <string>

#include "gateway/procedure.h"

namespace tandemkv::gateway {

// The number of subscribers of each topic, for PUBSUB. Each gateway copies its own numbers to a
// record that expires when the gateway stops renewing it, and one more record lists those.
class SubscriberDirectory {
 public:
  using Counts = std::map<std::string, std::int64_t>;

  explicit SubscriberDirectory(const Environment& environment);

  void set_count(const std::string& topic, std::size_t subscriber_count);
  // Returns the sums over all gateways for topics, or with are_prefixes, for all that start so.
  Task<Counts> read_counts(ProcedureContext& context, Words topics, bool are_prefixes) const;

 private:
  Task<> maintain_record();
  Task<> write_changes();

  const ConnectionState state_;
  RequestNumber last_request_number_ = 0;
  ProcedureContext context_;
  const std::string record_;
  Counts counts_;
  std::set<std::string> changed_topics_;
  bool is_record_stale_ = true;  // It must be written anew.
  Task<> maintenance_ = maintain_record();
};

}  // namespace tandemkv::gateway
