/* The batch interface of libtandemkv.so, for the clients of other languages. A binding passes
 * encoded commands and takes encoded events. No command blocks, every object is a number, and the
 * library validates the arguments. Every function is thread-safe unless stated.
 *
 * In the formats, a number has 8 bytes in little-endian order, and a score is a number with the
 * bits of a double. bytes is a size and the data. [x] is a count and that many x.
 *
 *   command       kind, call_id, target_id, bytes options, bytes data
 *   option        TandemkvOption, integer, bytes text
 *   operation     kind, bytes key, bytes field, bytes value, integer, skip_count,
 *                 TandemkvArgumentKind, and then nothing, a score or a range
 *   range         unit, bound minimum, bound maximum, direction, bytes cursor, offset, limit,
 *                 deletes_empty_list
 *   bound         0 for none; or 1, integer, score, bytes name, is_exclusive
 *
 *   event         kind, call_id, session_id, code, bytes message, request_number, used_fast_path,
 *                 is_repeat, interrupted_by, failed_operation_index, [lost write], [result],
 *                 [notification]
 *   result        bytes value (of size -1 if absent), is_skipped, [bytes element], [field], [item]
 *   field         bytes name, type, bytes value, [bytes element]
 *   item          bytes value, score, sequence_number
 *   notification  kind, bytes key, index, [change]
 *   change        kind, bytes field, bytes value, integer, score
 *
 * A report is an event of the kind TANDEMKV_EVENT_LOST_WRITES, _RESOLVED or _WARNING. The next one
 * follows TANDEMKV_COMMAND_FINISH_REPORT. A report that is never finished goes to standard error.
 * The exit of the process gives submitted requests 2 s, and closes every open client. No event
 * follows TANDEMKV_EVENT_CLOSED. */
#ifndef TANDEMKV_BATCH_H
#define TANDEMKV_BATCH_H

#include "tandemkv/tandemkv.h"

#ifdef __cplusplus
extern "C" {
#endif

/* It changes with the formats. */
#define TANDEMKV_BATCH_VERSION 1

/* A call gets one TANDEMKV_EVENT_REPLY with its nonzero call_id, unless TANDEMKV_EVENT_CLOSED comes
 * first, in which case it had no effect. An unused member of a command is 0 or empty. */
enum TandemkvCommandKind {
  /* A call, which must be the first command. data is the config of tandemkv_open_client. A failure
   * closes the client. */
  TANDEMKV_COMMAND_OPEN_CLIENT = 1,
  /* Waits for causal writes, and then for each report up to 2 s. */
  TANDEMKV_COMMAND_CLOSE_CLIENT = 2,
  TANDEMKV_COMMAND_FORMAT_METRICS = 3, /* A call. The text is the value of its only result. */
  TANDEMKV_COMMAND_FINISH_REPORT = 4,  /* data is empty, or describes the callback's failure. */
  /* In these two, target_id must count the sessions from 1. */
  TANDEMKV_COMMAND_OPEN_SESSION = 5,
  TANDEMKV_COMMAND_IMPORT_SESSION = 6, /* A call. data is the token. */
  TANDEMKV_COMMAND_CLOSE_SESSION = 7,
  /* These four are calls, and each takes the session's next request number. */
  TANDEMKV_COMMAND_CAUSAL_REQUEST = 8, /* In this and the next, data holds the operations. */
  TANDEMKV_COMMAND_STRONG_REQUEST = 9,
  TANDEMKV_COMMAND_FLUSH = 10,
  TANDEMKV_COMMAND_EXPORT = 11,
  /* As tandemkv_acknowledge_reply, with the request number in call_id. Every interrupting reply
   * needs it. */
  TANDEMKV_COMMAND_ACKNOWLEDGE_REPLY = 12,
  TANDEMKV_COMMAND_SUBSCRIBE = 13, /* target_id is any unused number, and data is the key. */
  /* A call, of which a subscription has one at a time. Its reply has at least one notification, or
   * the error with which the subscription has ended. */
  TANDEMKV_COMMAND_TAKE_NOTIFICATIONS = 14,
  TANDEMKV_COMMAND_CLOSE_SUBSCRIPTION = 15
};

/* As in ClientOptions and Request. A later option replaces an earlier one of its kind. */
enum TandemkvOption {
  TANDEMKV_OPTION_TIMEOUT_MS = 1, /* Of a request, or the default of a client. */
  TANDEMKV_OPTION_DECIDER = 2,
  TANDEMKV_OPTION_IDEMPOTENCY_KEY = 3,
  TANDEMKV_OPTION_IDEMPOTENCY_TIME_TO_LIVE_MS = 4, /* It follows its key. */
  TANDEMKV_OPTION_MAX_PENDING_REQUEST_COUNT = 5,
  TANDEMKV_OPTION_CREDENTIALS_DIRECTORY = 6,
  TANDEMKV_OPTION_BATCH_INTERVAL_US = 7,
  TANDEMKV_OPTION_SLOW_REQUEST_THRESHOLD_US = 8,
  /* The remaining ones have no value. */
  TANDEMKV_OPTION_SKIP_WITNESSES = 9,
  TANDEMKV_OPTION_USE_RESERVED_CONNECTIONS = 10,
  TANDEMKV_OPTION_REPORT_LOST_WRITES = 11,
  TANDEMKV_OPTION_REPORT_RESOLUTIONS = 12,
  TANDEMKV_OPTION_REPORT_WARNINGS = 13
};

/* The library encodes a score or a range into the operation's value. */
enum TandemkvArgumentKind {
  TANDEMKV_ARGUMENT_NONE = 0,
  TANDEMKV_ARGUMENT_SCORE = 1,
  TANDEMKV_ARGUMENT_RANGE = 2
};

/* Returns the id of a new client, which is never reused. Returns 0 on failure, such as a version
 * other than TANDEMKV_BATCH_VERSION; see tandemkv_get_last_error_message. */
uint64_t tandemkv_create_batch_client(uint32_t version);
/* Runs the commands in order. Returns false if one is malformed, and then skips it and the rest;
 * see tandemkv_get_last_error_message. Ignores the commands of a client that is freed. */
bool tandemkv_submit_batch(uint64_t client_id, const char* data, size_t size);
/* Returns the size of the oldest events, which *data points to until the next call. If there are
 * none, it waits up to timeout_ms, which is unlimited if negative. It returns 0 after that or a
 * signal. Only one thread may call it, and not after the free. */
size_t tandemkv_take_batch(uint64_t client_id, int32_t timeout_ms, const char** data);
/* Returns a descriptor, owned by the client, that polls as readable from the arrival of an event
 * until tandemkv_take_batch has returned 0. */
int tandemkv_get_batch_descriptor(uint64_t client_id);
/* Before TANDEMKV_EVENT_CLOSED, it also closes the client, and waits for its causal writes. */
void tandemkv_free_batch_client(uint64_t client_id);

#ifdef __cplusplus
}
#endif

#endif /* TANDEMKV_BATCH_H */
