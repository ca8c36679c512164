#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tandemkv {

// Why a request was refused with Overloaded: the resource that had no capacity for it.
enum class RefusalReason : std::uint8_t {
  Backlog,
  WaitQueue,
  ReplyQueue,
  LoadQueue,
  Output,
  LockTable,
  ClientTable,
  ClockDifference,
  InputQueue,
  DiskFull,
  KeyConversion,
  NotPrimary,
  Unknown,  // Must be the last. It also stands for any higher value in a message.
};
inline constexpr std::size_t refusal_reason_count =
    static_cast<std::size_t>(RefusalReason::Unknown) + 1;

struct RefusalText {
  std::string_view name;  // In metrics and error messages. docs/monitoring.md lists them.
  std::string_view description;
};

constexpr RefusalText get_refusal_text(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::Backlog:
      return {"backlog", "too many writes wait for replication or a checkpoint"};
    case RefusalReason::WaitQueue:
      return {"wait_queue", "too many requests wait at the leader"};
    case RefusalReason::ReplyQueue:
      return {"reply_queue", "too many replies wait for a commit"};
    case RefusalReason::LoadQueue:
      return {"load_queue", "the leader's disk is behind in reading records"};
    case RefusalReason::Output:
      return {"output", "the leader's memory for replies in transit is full"};
    case RefusalReason::LockTable:
      return {"lock_table", "the leader's memory for prepared transactions is full"};
    case RefusalReason::ClientTable:
      return {"client_table", "the leader's memory for the state of clients is full"};
    case RefusalReason::ClockDifference:
      return {"clock_difference", "the request's epoch or client id is ahead of the node's clock"};
    case RefusalReason::InputQueue:
      return {"input_queue", "the leader is behind in reading this client's requests"};
    case RefusalReason::DiskFull:
      return {"disk_full", "a replica's disk is full; reads and deletions still work"};
    case RefusalReason::KeyConversion:
      return {"key_conversion", "the idempotency keys of version 0.1.0 are still being converted"};
    case RefusalReason::NotPrimary:
      return {"not_primary", "the cluster is a standby, or was fenced when its standby took over"};
    case RefusalReason::Unknown:
      break;
  }
  return {"unknown", "the leader gave no reason"};
}

}  // namespace tandemkv
