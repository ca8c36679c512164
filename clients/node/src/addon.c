/* The functions of tandemkv/batch.h for Node. The event loop polls each client's descriptor. */
#define NAPI_VERSION 8
#include <node_api.h>
#include <stdlib.h>
#include <uv.h>

#include "tandemkv/batch.h"

typedef struct Channel {
  uv_poll_t poll; /* First, so that the handle's address is the channel's. */
  uint64_t client_id;
  napi_env environment;
  napi_ref callback;
  napi_async_context context;
  napi_async_cleanup_hook_handle cleanup_hook;
} Channel;

static void handle_readiness(uv_poll_t* poll, int status, int events) {
  const Channel* channel = (Channel*)poll;
  const char* data = NULL;
  const size_t size = tandemkv_take_batch(channel->client_id, 0, &data);
  if (size == 0) {
    return;
  }
  napi_env environment = channel->environment;
  napi_handle_scope scope;
  napi_value batch = NULL, callback = NULL, receiver = NULL, exception = NULL;
  bool has_exception = false;
  napi_open_handle_scope(environment, &scope);
  napi_create_buffer_copy(environment, size, data, NULL, &batch);
  napi_get_reference_value(environment, channel->callback, &callback);
  napi_get_global(environment, &receiver);
  napi_make_callback(environment, channel->context, receiver, callback, 1, &batch, NULL);
  napi_is_exception_pending(environment, &has_exception);
  if (has_exception) {
    napi_get_and_clear_last_exception(environment, &exception);
    napi_fatal_exception(environment, exception);
  }
  napi_close_handle_scope(environment, scope);
}

static void finish_close(uv_handle_t* handle) {
  Channel* channel = (Channel*)handle;
  tandemkv_free_batch_client(channel->client_id);
  napi_async_destroy(channel->environment, channel->context);
  napi_delete_reference(channel->environment, channel->callback);
  napi_remove_async_cleanup_hook(channel->cleanup_hook);
  free(channel);
}

/* It also runs at the end of the main thread or a worker. */
static void start_close(napi_async_cleanup_hook_handle hook, void* channel) {
  if (!uv_is_closing(channel)) {
    uv_close(channel, finish_close);
  }
}

/* (version, callback) returns a channel, or [code, message]. */
static napi_value create_channel(napi_env environment, napi_callback_info call) {
  size_t argument_count = 2;
  napi_value arguments[2], result, element;
  uint32_t version = 0;
  uv_loop_t* loop = NULL;
  napi_get_cb_info(environment, call, &argument_count, arguments, NULL, NULL);
  napi_get_value_uint32(environment, arguments[0], &version);
  const uint64_t client_id = tandemkv_create_batch_client(version);
  if (client_id == 0) {
    napi_create_array(environment, &result);
    napi_create_uint32(environment, tandemkv_get_last_error_code(), &element);
    napi_set_element(environment, result, 0, element);
    napi_create_string_utf8(environment, tandemkv_get_last_error_message(), NAPI_AUTO_LENGTH,
                            &element);
    napi_set_element(environment, result, 1, element);
    return result;
  }
  napi_get_uv_event_loop(environment, &loop);
  Channel* channel = malloc(sizeof(Channel));
  if (channel == NULL ||
      uv_poll_init(loop, &channel->poll, tandemkv_get_batch_descriptor(client_id)) != 0) {
    free(channel);
    tandemkv_free_batch_client(client_id);
    napi_throw_error(environment, NULL, "tandemkv: cannot poll the client's descriptor");
    return NULL;
  }
  channel->client_id = client_id;
  channel->environment = environment;
  napi_create_reference(environment, arguments[1], 1, &channel->callback);
  napi_create_string_utf8(environment, "TandemKV", NAPI_AUTO_LENGTH, &element);
  napi_async_init(environment, NULL, element, &channel->context);
  napi_add_async_cleanup_hook(environment, start_close, channel, &channel->cleanup_hook);
  uv_poll_start(&channel->poll, UV_READABLE, handle_readiness);
  napi_create_external(environment, channel, NULL, NULL, &result);
  return result;
}

/* Returns the first argument, and stores the second in *argument. */
static Channel* get_channel(napi_env environment, napi_callback_info call, napi_value* argument) {
  size_t argument_count = 2;
  napi_value arguments[2];
  void* channel = NULL;
  napi_get_cb_info(environment, call, &argument_count, arguments, NULL, NULL);
  napi_get_value_external(environment, arguments[0], &channel);
  *argument = arguments[1];
  return channel;
}

/* (channel, buffer) */
static napi_value submit_batch(napi_env environment, napi_callback_info call) {
  napi_value buffer;
  const Channel* channel = get_channel(environment, call, &buffer);
  void* data = NULL;
  size_t size = 0;
  napi_get_buffer_info(environment, buffer, &data, &size);
  if (!tandemkv_submit_batch(channel->client_id, data, size)) {
    napi_throw_error(environment, NULL, tandemkv_get_last_error_message());
  }
  return NULL;
}

/* (channel, isReferenced) decides whether the channel keeps the event loop running. */
static napi_value set_referenced(napi_env environment, napi_callback_info call) {
  napi_value flag;
  Channel* channel = get_channel(environment, call, &flag);
  bool is_referenced = false;
  napi_get_value_bool(environment, flag, &is_referenced);
  (is_referenced ? uv_ref : uv_unref)((uv_handle_t*)channel);
  return NULL;
}

/* (channel), which must not be used afterwards. */
static napi_value free_channel(napi_env environment, napi_callback_info call) {
  napi_value unused;
  start_close(NULL, get_channel(environment, call, &unused));
  return NULL;
}

NAPI_MODULE_INIT() {
  const napi_property_descriptor functions[] = {
      {.utf8name = "createChannel", .method = create_channel},
      {.utf8name = "submitBatch", .method = submit_batch},
      {.utf8name = "setReferenced", .method = set_referenced},
      {.utf8name = "freeChannel", .method = free_channel}};
  napi_define_properties(env, exports, sizeof(functions) / sizeof(functions[0]), functions);
  return exports;
}
