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

/* As in tandemkv/operation.h. */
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
  TANDEMKV_ADD_TO_FIELD = 25,
  TANDEMKV_REQUIRE_TYPE = 64,
  TANDEMKV_REQUIRE_MEMBER = 65,
  TANDEMKV_REQUIRE_NO_MEMBER = 66,
  TANDEMKV_ADD_MEMBER = 72,
  TANDEMKV_SET_SCORE = 73,
  TANDEMKV_REMOVE_MEMBER = 74,
  TANDEMKV_PUSH_FRONT = 75,
  TANDEMKV_PUSH_BACK = 76,
  TANDEMKV_SET_ELEMENT = 77,
  TANDEMKV_REMOVE_ELEMENTS = 78,
  TANDEMKV_SET_NEXT_SEQUENCE_NUMBER = 79,
  TANDEMKV_REMOVE_RANGE = 80,
  TANDEMKV_POP_RANGE = 81,
  TANDEMKV_KEEP_RANGE = 82,
  TANDEMKV_GET_TYPE = 96,
  TANDEMKV_GET_MEMBER = 97,
  TANDEMKV_GET_RANK = 98,
  TANDEMKV_GET_RANGE = 99,
  TANDEMKV_COUNT_RANGE = 100,
  TANDEMKV_GET_FIELD_RANGE = 101,
  TANDEMKV_GET = 32,
  TANDEMKV_GET_PREFIX = 33,
  TANDEMKV_GET_LIST_TAIL = 34,
  TANDEMKV_GET_SIZE = 35,
  TANDEMKV_COUNT_PREFIX = 36,
  TANDEMKV_SCAN_KEYS = 119,
  TANDEMKV_GET_EXPIRY = 37,
  TANDEMKV_GET_TIME_TO_LIVE = 38
};

enum TandemkvEventKind {
  TANDEMKV_EVENT_REPLY = 0,         /* The answer to a request, a flush or an export. */
  TANDEMKV_EVENT_LOST_WRITES = 1,   /* A failover lost the session's lost_writes. */
  TANDEMKV_EVENT_RESOLVED = 2,      /* The outcome of a request that was indeterminate. */
  TANDEMKV_EVENT_WARNING = 3,       /* Only message is set. */
  TANDEMKV_EVENT_NOTIFICATIONS = 4, /* The subscription with user_data has notifications. */
  TANDEMKV_EVENT_CLOSED = 5         /* Only in tandemkv/batch.h: the client's last event. */
};

/* These two are as in tandemkv/notification.h. */
enum TandemkvNotificationKind {
  TANDEMKV_NOTIFICATION_SUBSCRIBED = 1,
  TANDEMKV_NOTIFICATION_CHANGED = 2,
  TANDEMKV_NOTIFICATION_GAP = 3,
  TANDEMKV_NOTIFICATION_FAILED = 4
};

enum TandemkvChangeKind {
  TANDEMKV_CHANGE_SET = 1,
  TANDEMKV_CHANGE_DELETE_FIELD = 2,
  TANDEMKV_CHANGE_DELETE_RECORD = 3,
  TANDEMKV_CHANGE_EXPIRE_RECORD = 4,
  TANDEMKV_CHANGE_SET_EXPIRY = 5,
  TANDEMKV_CHANGE_APPEND = 6,
  TANDEMKV_CHANGE_TRIM_LIST = 7,
  TANDEMKV_CHANGE_ADD_MEMBER = 8,
  TANDEMKV_CHANGE_SET_SCORE = 9,
  TANDEMKV_CHANGE_REMOVE_MEMBER = 10,
  TANDEMKV_CHANGE_SET_ELEMENT = 11,
  TANDEMKV_CHANGE_REMOVE_ELEMENT = 12
};

typedef struct TandemkvClient TandemkvClient;
typedef struct TandemkvSession TandemkvSession;
typedef struct TandemkvSubscription TandemkvSubscription;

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

/* Further options, which are apart so that TandemkvOptions keeps its size. A field that is zero
 * selects the default. */
typedef struct TandemkvExtendedOptions {
  int64_t slow_request_threshold_us;
  int64_t batch_interval_us; /* Negative: requests never wait for a batch. */
  /* Queue TANDEMKV_EVENT_WARNING, which the caller must take, instead of using standard error. */
  bool report_warnings;
  bool uses_reserved_connections;
} TandemkvExtendedOptions;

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
  TandemkvBytes decider; /* A key on the decider's shard. Empty: the client chooses. */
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
  uint32_t item_count; /* See tandemkv_get_items. */
} TandemkvResult;

/* As CollectionItem in tandemkv/reply.h. */
typedef struct TandemkvItem {
  TandemkvBytes value;
  double score;
  int64_t sequence_number;
} TandemkvItem;

/* These six are as in tandemkv/range.h. */
enum TandemkvFieldType {
  TANDEMKV_TYPE_ABSENT = 0,
  TANDEMKV_TYPE_BYTES = 1,
  TANDEMKV_TYPE_LIST = 2,
  TANDEMKV_TYPE_SET = 3,
  TANDEMKV_TYPE_SORTED_SET = 4
};

enum TandemkvDirection { TANDEMKV_ASCENDING = 0, TANDEMKV_DESCENDING = 1 };

enum TandemkvScoreFlag {
  TANDEMKV_SCORE_IF_ABSENT = 1,
  TANDEMKV_SCORE_IF_PRESENT = 2,
  TANDEMKV_SCORE_IF_GREATER = 4,
  TANDEMKV_SCORE_IF_LESS = 8,
  TANDEMKV_SCORE_INCREMENT = 16
};

enum TandemkvRangeUnit {
  TANDEMKV_BY_INDEX = 0,
  TANDEMKV_BY_SCORE = 1,
  TANDEMKV_BY_NAME = 2,
  TANDEMKV_BY_SEQUENCE_NUMBER = 3
};

typedef struct TandemkvBound {
  int64_t integer;
  double score;
  TandemkvBytes name;
  bool is_exclusive;
} TandemkvBound;

/* Selects everything if all fields are zero. */
typedef struct TandemkvRange {
  uint8_t unit;                 /* A TandemkvRangeUnit. */
  const TandemkvBound* minimum; /* These two may be NULL. */
  const TandemkvBound* maximum;
  bool is_descending;
  TandemkvBytes cursor;
  int64_t offset;
  int64_t limit; /* 0: none. */
  bool deletes_empty_list;
} TandemkvRange;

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

typedef struct TandemkvChange {
  uint8_t kind; /* A TandemkvChangeKind. */
  TandemkvBytes field;
  TandemkvBytes value;
  int64_t integer;
  double score;
} TandemkvChange;

/* Owns everything that it points to, until tandemkv_free_notification. */
typedef struct TandemkvNotification {
  uint8_t kind; /* A TandemkvNotificationKind. */
  uint8_t code; /* With message, the reason of TANDEMKV_NOTIFICATION_FAILED. */
  TandemkvBytes message;
  TandemkvBytes key;
  uint64_t index;
  const TandemkvChange* changes;
  size_t change_count;
} TandemkvNotification;

/* The error of this thread's last call that returned a NULL client, session or subscription. The
 * message is valid until the next such call. */
uint8_t tandemkv_get_last_error_code(void);
const char* tandemkv_get_last_error_message(void);

/* config is a list of node addresses, such as "kv1:7400,kv2:7400", or the path of the cluster's
 * configuration file. With addresses, the call waits up to the default timeout for a node to
 * answer. options may be NULL. Returns NULL on failure. */
TandemkvClient* tandemkv_open_client(const char* config, const TandemkvOptions* options);
/* The same. extended_options may be NULL. */
TandemkvClient* tandemkv_open_extended_client(const char* config, const TandemkvOptions* options,
                                              const TandemkvExtendedOptions* extended_options);
/* Fails unanswered and later requests, and closes the connections. Queued events remain. */
void tandemkv_close_client(TandemkvClient* client);
/* Closes client when this process calls exit, and prints as tandemkv_free_client does. client must
 * not be freed after this call. */
void tandemkv_close_client_at_exit(TandemkvClient* client);
/* Closes client and frees it. Lost writes and warnings whose events were not taken go to standard
 * error. Its sessions must still be freed. Accepts NULL. */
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

/* Returns the items of a result, which event owns. NULL if result_index has none. */
const TandemkvItem* tandemkv_get_items(const TandemkvEvent* event, size_t result_index);
/* These two encode the value of an operation on a range, and of TANDEMKV_SET_SCORE. They return its
 * size, and write it to buffer unless it exceeds capacity. */
size_t tandemkv_encode_range(const TandemkvRange* range, char* buffer, size_t capacity);
size_t tandemkv_encode_scored_member(TandemkvBytes member, double score, char* buffer,
                                     size_t capacity);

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

/* Subscribes to the committed changes of key. Returns NULL if the client is closed.
 * Unless user_data is 0, the client queues one TANDEMKV_EVENT_NOTIFICATIONS, which the caller must
 * take, for the first notification, and for the first after each NULL of
 * tandemkv_take_notification. Such an event may remain after the subscription is freed. */
TandemkvSubscription* tandemkv_subscribe_key(TandemkvClient* client, const char* key,
                                             size_t key_size, uint64_t user_data);
/* Returns the oldest notification. Returns NULL if none arrives within timeout_ms, which is
 * unlimited if negative, or after TANDEMKV_NOTIFICATION_FAILED. Beyond 4 MiB per subscription or
 * 64 MiB per client, one TANDEMKV_NOTIFICATION_GAP replaces the queued changes. */
TandemkvNotification* tandemkv_take_notification(TandemkvSubscription* subscription,
                                                 int64_t timeout_ms);
/* Ends the subscription with a TANDEMKV_NOTIFICATION_FAILED, which wakes a thread that waits. */
void tandemkv_close_subscription(TandemkvSubscription* subscription);
/* These two accept NULL. */
void tandemkv_free_subscription(TandemkvSubscription* subscription);
void tandemkv_free_notification(TandemkvNotification* notification);

#ifdef __cplusplus
}
#endif

#endif /* TANDEMKV_TANDEMKV_H */
