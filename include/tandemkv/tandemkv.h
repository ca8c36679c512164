/* The C API of TandemKV, in libtandemkv.so. docs/client-api.md describes the semantics.
 *
 * Every function is thread-safe, except that an object must not be in use while it is freed.
 * The library copies its input during the call, and never calls back: a client runs one I/O thread,
 * which queues events for tandemkv_take_event. Pointer arguments must not be NULL unless stated. */
#ifndef TANDEMKV_TANDEMKV_H
#define TANDEMKV_TANDEMKV_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* As in tandemkv/status.h. */
enum TandemkvErrorCode {
  TANDEMKV_OK = 0,
  TANDEMKV_CONDITION_FAILED = 1,
  TANDEMKV_CONFLICT = 2,
  TANDEMKV_ROLLED_BACK = 3,
  TANDEMKV_UNAVAILABLE = 4,
  TANDEMKV_OVERLOADED = 5,
  TANDEMKV_INDETERMINATE = 6,
  TANDEMKV_INVALID_ARGUMENT = 7,
  TANDEMKV_UNAUTHORIZED = 8,
  TANDEMKV_IO_ERROR = 9,
  TANDEMKV_DUPLICATE = 10
};

/* As in tandemkv/request.h. */
enum TandemkvOperationKind {
  TANDEMKV_REQUIRE_EXISTS = 1,
  TANDEMKV_REQUIRE_ABSENT = 2,
  TANDEMKV_REQUIRE_EQUAL = 3,
  TANDEMKV_REQUIRE_AT_LEAST = 4,
  TANDEMKV_REQUIRE_AT_MOST = 5,
  TANDEMKV_REQUIRE_PREFIX = 6,
  TANDEMKV_REQUIRE_NO_PREFIX = 7,
  TANDEMKV_REQUIRE_EXPIRY_AT_LEAST = 8,
  TANDEMKV_REQUIRE_EXPIRY_AT_MOST = 9,
  TANDEMKV_REQUIRE_SIZE_AT_MOST = 10,
  TANDEMKV_REQUIRE_TIME_TO_LIVE_AT_LEAST = 13,
  TANDEMKV_REQUIRE_TIME_TO_LIVE_AT_MOST = 14,
  TANDEMKV_SET = 16,
  TANDEMKV_DELETE_FIELD = 17,
  TANDEMKV_INCREMENT = 18,
  TANDEMKV_APPEND = 19,
  TANDEMKV_DELETE_RECORD = 20,
  TANDEMKV_EXPIRE_AT = 21,
  TANDEMKV_EXPIRE_AFTER = 22,
  TANDEMKV_TRIM_LIST = 23,
  TANDEMKV_GET = 32,
  TANDEMKV_GET_PREFIX = 33,
  TANDEMKV_GET_LIST_TAIL = 34,
  TANDEMKV_GET_SIZE = 35,
  TANDEMKV_COUNT_PREFIX = 36,
  TANDEMKV_GET_EXPIRY = 37,
  TANDEMKV_GET_TIME_TO_LIVE = 38
};

enum TandemkvEventKind {
  TANDEMKV_EVENT_REPLY = 0,       /* The answer to a request, a flush or an export. */
  TANDEMKV_EVENT_LOST_WRITES = 1, /* A failover lost the session's lost_writes. */
  TANDEMKV_EVENT_RESOLVED = 2     /* The outcome of a request that was indeterminate. */
};

typedef struct TandemkvClient TandemkvClient;
typedef struct TandemkvSession TandemkvSession;

/* data may be NULL if size is 0. In an event, a zero byte follows the data. */
typedef struct TandemkvBytes {
  const char* data;
  size_t size;
} TandemkvBytes;

/* A field that is zero selects the default. */
typedef struct TandemkvOptions {
  int64_t default_timeout_ms;
  size_t max_pending_request_count;
  const char* credentials_directory;
  bool skip_witnesses;
  /* Queue TANDEMKV_EVENT_LOST_WRITES and TANDEMKV_EVENT_RESOLVED, which the caller must take. */
  bool report_outcomes;
  /* For a program that submits between taking an event and handling it, as from another thread. An
   * interrupting reply counts as delivered at tandemkv_acknowledge_reply, not when it is taken. */
  bool defers_delivery;
} TandemkvOptions;

typedef struct TandemkvOperation {
  uint8_t kind; /* A TandemkvOperationKind. */
  TandemkvBytes key;
  TandemkvBytes field;
  TandemkvBytes value;
  int64_t integer;
  uint32_t skip_count;
} TandemkvOperation;

typedef struct TandemkvRequest {
  const TandemkvOperation* operations;
  size_t operation_count;
  bool is_causal;        /* Otherwise strong. */
  int64_t timeout_ms;    /* 0: the client's default. */
  TandemkvBytes decider; /* A key on the decider's shard. Empty: that of the first operation. */
} TandemkvRequest;

/* As Request::set_idempotency_key in tandemkv/request.h. */
typedef struct TandemkvIdempotencyKey {
  TandemkvBytes key;
  int64_t time_to_live_ms; /* 0: 24 hours. */
} TandemkvIdempotencyKey;

typedef struct TandemkvField {
  TandemkvBytes name;
  TandemkvBytes value; /* data is NULL if the field is a list. */
  const TandemkvBytes* elements;
  size_t element_count;
} TandemkvField;

typedef struct TandemkvResult {
  TandemkvBytes value; /* data is NULL if there is no value. An integer is decimal text. */
  const TandemkvBytes* elements;
  size_t element_count;
  const TandemkvField* fields;
  size_t field_count;
  bool is_skipped;
} TandemkvResult;

/* Owns everything that it points to, until tandemkv_free_event. */
typedef struct TandemkvEvent {
  uint8_t kind; /* A TandemkvEventKind. */
  uint8_t code; /* A TandemkvErrorCode. */
  bool used_fast_path;
  bool is_repeat; /* The outcome is that of an earlier request with the idempotency key. */
  uint64_t session_id;
  uint64_t request_number; /* 0 for TANDEMKV_EVENT_LOST_WRITES. */
  uint64_t user_data;      /* As passed to the submitting function, or 0. */
  TandemkvBytes message;
  const TandemkvResult* results; /* If code is TANDEMKV_OK: one per operation. */
  size_t result_count;
  size_t failed_operation_index;
  const uint64_t* lost_writes; /* Request numbers, ascending. */
  size_t lost_write_count;
  /* The request whose reply interrupted the session, or 0. If it is request_number, this reply did:
   * the session's later requests that were submitted before its delivery fail too. */
  uint64_t interrupted_by;
} TandemkvEvent;

/* The error of this thread's last call that returned a NULL client or session. The message is valid
 * until the next such call. */
uint8_t tandemkv_get_last_error_code(void);
const char* tandemkv_get_last_error_message(void);

/* config is a list of node addresses, such as "kv1:7400,kv2:7400", or the path of the cluster's
 * configuration file. With addresses, the call waits up to the default timeout for a node to
 * answer. options may be NULL. Returns NULL on failure. */
TandemkvClient* tandemkv_open_client(const char* config, const TandemkvOptions* options);
/* Fails unanswered and later requests, and closes the connections. Queued events remain. */
void tandemkv_close_client(TandemkvClient* client);
/* Closes client and frees it. Its sessions must still be freed. Accepts NULL. */
void tandemkv_free_client(TandemkvClient* client);
/* Returns the client's metrics in the Prometheus text format, or an empty string if it is closed.
 * The text is valid until this thread's next call of this function. */
const char* tandemkv_format_metrics(TandemkvClient* client);

/* Returns the oldest event. Returns NULL if none arrives within timeout_ms, which is unlimited if
 * negative, or if the client is closed and has no event. */
TandemkvEvent* tandemkv_take_event(TandemkvClient* client, int64_t timeout_ms);
/* Like tandemkv_take_event, but considers only the events that have user_data. */
TandemkvEvent* tandemkv_take_matching_event(TandemkvClient* client, uint64_t user_data,
                                            int64_t timeout_ms);
/* Returns a descriptor, owned by client, that polls as readable while an event is queued. */
int tandemkv_get_event_descriptor(const TandemkvClient* client);
/* Accepts NULL. */
void tandemkv_free_event(TandemkvEvent* event);

/* Continues the session that exported token, or if token is NULL, begins a new one. Returns NULL on
 * failure. */
TandemkvSession* tandemkv_open_session(TandemkvClient* client, const char* token);
uint64_t tandemkv_get_session_id(const TandemkvSession* session);
/* Submitted requests still finish. Accepts NULL. */
void tandemkv_free_session(TandemkvSession* session);

/* Each of these queues exactly one TANDEMKV_EVENT_REPLY, and returns the request number.
 * The reply to an export has one result, whose value is the token. */
uint64_t tandemkv_submit_request(TandemkvSession* session, const TandemkvRequest* request,
                                 uint64_t user_data);
uint64_t tandemkv_submit_flush(TandemkvSession* session, uint64_t user_data);
uint64_t tandemkv_submit_export(TandemkvSession* session, uint64_t user_data);
/* See defers_delivery. Has no effect on any other reply. */
void tandemkv_acknowledge_reply(TandemkvSession* session, uint64_t request_number);

/* Blocking forms, which return the reply instead of queueing it, and never NULL. */
TandemkvEvent* tandemkv_execute_request(TandemkvSession* session, const TandemkvRequest* request);
TandemkvEvent* tandemkv_flush_writes(TandemkvSession* session);
TandemkvEvent* tandemkv_export_token(TandemkvSession* session);

/* Like tandemkv_submit_request and tandemkv_execute_request, with key unless that is NULL. */
uint64_t tandemkv_submit_idempotent_request(TandemkvSession* session,
                                            const TandemkvRequest* request,
                                            const TandemkvIdempotencyKey* key, uint64_t user_data);
TandemkvEvent* tandemkv_execute_idempotent_request(TandemkvSession* session,
                                                   const TandemkvRequest* request,
                                                   const TandemkvIdempotencyKey* key);

#ifdef __cplusplus
}
#endif

#endif /* TANDEMKV_TANDEMKV_H */
