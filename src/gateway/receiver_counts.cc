#include "gateway/receiver_counts.h"

#include "client/client_core.h"
#include "client/idempotency.h"
#include "gateway/channel_hub.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"

namespace tandemkv::gateway {
namespace {

// This name is a stored format.
constexpr std::string_view counts_field = "receivers";

}  // namespace

void store_receiver_counts(const Environment& environment, SessionId session, RequestNumber number,
                           const Plan& plan, std::function<void(const Status&)> callback) {
  using enum OperationKind;
  std::vector<std::int64_t> counts;
  for (const std::shared_ptr<Publication>& publication : plan.publications) {
    counts.push_back(environment.channels.count_receivers(publication->topic));
  }
  const std::string record =
      make_idempotency_record_key(find_result_key(plan.request.get_idempotency_keys()).key);
  Request request;
  request.permit_reserved_keys();
  // A record that has expired meanwhile must not return without its deadline.
  request
      .add_operation(
          {.kind = RequireExists, .key = record, .field = outcome_field, .skip_count = 2})
      .add_operation({.kind = RequireAbsent, .key = record, .field = counts_field, .skip_count = 1})
      .set_field(record, counts_field, encode_to_string(counts))
      .get_field(record, counts_field);
  environment.client.submit_request(
      session, number, std::move(request),
      [&plan, callback = std::move(callback)](const Reply& reply) {
        if (std::vector<std::int64_t> stored_counts;
            reply.is_ok() &&
            decode_fields(reply.results.back().value.value_or(""), stored_counts) &&
            stored_counts.size() == plan.publications.size()) {
          for (std::size_t index = 0; index < stored_counts.size(); ++index) {
            plan.publications[index]->receiver_count = stored_counts[index];
          }
        }
        // Every other error would say that the command was not applied.
        callback(reply.is_ok() ? Status() : Status{ErrorCode::Indeterminate, reply.status.message});
      });
}

}  // namespace tandemkv::gateway
