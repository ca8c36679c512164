#include "simulator/collection_workload.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

#include "checker/collection_model.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view journal_key = "{collections}:journal";

}  // namespace

CollectionWorkload::CollectionWorkload(SimulatedCluster& cluster,
                                       const std::vector<SimulatedClient*>& clients,
                                       Duration max_interval, Duration request_timeout)
    : cluster_(cluster),
      random_(cluster.get_random()),
      clients_(clients),
      request_timeout_(request_timeout),
      generator_{random_, "collections", random_.draw_item({8, 60}),
                 random_.draw_item<std::size_t>({0, 0, 0, 300})} {
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_call(); });
}

void CollectionWorkload::start_call() {
  Call& call = calls_.emplace_back(
      Call{Request(random_.draw_item({Consistency::Causal, Consistency::Strong})),
           random_.draw_boolean(0.6)});
  for (auto count = random_.draw_integer(1, 3); count > 0; --count) {
    if (call.is_write) {
      generator_.add_mutation(call.request);
    }
    generator_.add_read(call.request);
  }
  Request request = call.request;
  if (!call.is_write) {
    request.get_size(journal_key, "calls");
  } else {
    request.append_element(journal_key, "calls", std::to_string(calls_.size() - 1),
                           max_list_capacity);
    if (request.get_consistency() == Consistency::Strong && random_.draw_boolean(0.4)) {
      request.push_back(fmt::format("collections:{}", random_.draw_index(4)), "list", "element", 3);
    }
  }
  submit_call(call, std::move(request), request_timeout_);
}

void CollectionWorkload::submit_call(Call& call, Request request, Duration timeout) {
  request.set_timeout(std::chrono::ceil<std::chrono::milliseconds>(timeout));
  SimulatedClient& client = *random_.draw_item(clients_);
  client.submit_request(client.open_unrecorded_session(), std::move(request),
                        [&call](const Reply& reply) { call.reply = reply; });
}

void CollectionWorkload::check_results(Duration timeout) {
  is_active_ = false;
  const Instant deadline = cluster_.get_scheduler().get_time() + timeout;
  // A later reply may follow the journal that is read.
  std::vector<const Call*> answered_calls;
  for (const Call& call : calls_) {
    if (call.reply && call.reply->is_ok()) {
      answered_calls.push_back(&call);
    }
  }
  while (!cluster_.has_violation()) {
    Call& call = calls_.emplace_back(Call{Request()});
    call.request.get_record(generator_.key)
        .get_field(generator_.key, "set")
        .get_field(generator_.key, "scores");
    submit_call(
        call, Request(call.request).get_size(journal_key, "calls").get_field(journal_key, "calls"),
        2s);
    cluster_.wait_until([&] { return call.reply.has_value(); }, timeout);
    if (call.reply && call.reply->is_ok()) {
      answered_calls.push_back(&call);
      return compare_results(answered_calls, call.reply->results.back().elements);
    }
    if (cluster_.get_scheduler().get_time() >= deadline) {
      cluster_.report_violation("liveness: the collections could not be read");
    }
    cluster_.run_for(20ms);
  }
}

void CollectionWorkload::compare_results(const std::vector<const Call*>& answered_calls,
                                         const std::vector<std::string>& journal) {
  std::vector<checker::CollectionModel> states(1);  // By the length of the journal.
  std::map<const Call*, Reply> expected_replies;
  for (const std::string& number : journal) {
    const Call& call = calls_.at(std::stoul(number));
    states.push_back(states.back());
    const Reply reply = states.back().run_request(call.request);
    if (!reply.is_ok() || !expected_replies.emplace(&call, reply).second) {
      cluster_.report_violation(
          fmt::format("collections: call {} was applied twice, or although it fails", number));
    }
  }
  for (const Call* call : answered_calls) {
    std::vector<OperationResult> results = call->reply->results;
    const std::size_t operation_count = call->request.get_operations().size();
    const std::size_t length = results[operation_count].get_integer().value_or(0);
    results.resize(operation_count);
    if (!call->is_write && length < states.size()) {
      expected_replies[call] = states[length].run_request(call->request);
    }
    // A failover may lose a causal write.
    if (expected_replies.contains(call)
            ? expected_replies[call].results != results
            : !call->is_write || call->request.get_consistency() == Consistency::Strong) {
      cluster_.report_violation(fmt::format(
          "collections: the {} at journal length {} is lost or has other results than the model",
          call->is_write ? "write" : "read", length));
    }
  }
}

}  // namespace tandemkv::simulator
