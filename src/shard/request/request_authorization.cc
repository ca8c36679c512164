#include "shard/request/request_authorization.h"

#include <cstdint>

namespace tandemkv {
namespace {

// What a request can do, in rising order of the role that it needs.
enum class Access : std::uint8_t {
  Read,   // It has no log entry of its own.
  Lock,   // It can log an entry, but changes no record.
  Write,  // It can change a record, or block writes for longer than T4 permits.
};

// The table of request kinds. A kind that it lacks fails to compile.
#pragma GCC diagnostic push
#pragma GCC diagnostic error "-Wswitch"
Access get_access(const ClientRequest& request, Operations operations) {
  using enum RequestKind;
  // K3: a lease or lock on a key prefix blocks the writes of all its records.
  if (names_key_prefix(operations)) {
    return Access::Write;
  }
  // I5, I7: these become the value of an idempotency key's record.
  const bool has_outcomes = request.collects_outcomes || !request.part_outcomes.empty() ||
                            request.leading_operation_count != 0;
  switch (request.kind) {
    case CausalRead:
    case StrongRead:
      return has_mutation(operations) ? Access::Write : Access::Read;
    case Probe:
    case Flush:
    case Subscribe:
    case ReadTime:
      return Access::Read;
    // A strong read of several shards is a transaction, and uses these.
    case StrongWrite:
    case Witness:
    case Prepare:
    case CommitTransaction:
    case AbortTransaction:
    case Cancel:
    case DiscardResults:
    case CloseClient:
    case Fence:
      return has_outcomes || is_preview(operations) || has_mutation(operations) ? Access::Write
                                                                                : Access::Lock;
    case CausalWrite:
    case ConfirmRelease:
    case DeferCancellation:
      break;
  }
  return Access::Write;
}
#pragma GCC diagnostic pop

}  // namespace

Status authorize_request(const ClientRequest& request, Operations operations, Rights rights,
                         const ClusterConfig& config) {
  if (request.shard != config.get_metadata_shard()) [[likely]] {
    return rights.is_client || get_access(request, operations) != Access::Write
               ? Status{}
               : Status{ErrorCode::Unauthorized, "reader credentials do not permit a write"};
  }
  if (!rights.is_operator) {
    return {ErrorCode::Unauthorized, "the metadata shard needs operator credentials"};
  }
  // An operator changes the cluster map through a node, which validates the change.
  return rights.is_peer || get_access(request, operations) == Access::Read
             ? Status{}
             : Status{ErrorCode::Unauthorized, "only nodes may write to the metadata shard"};
}

}  // namespace tandemkv
