/* Usage: c_exit_handler CONFIG. Builds a request in main, and makes its first connection, its last
 * error and a write of 1 MiB in an exit handler that was registered before the client opened. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tandemkv/tandemkv.h>

static TandemkvClient* client;
static TandemkvSession* session;
static char value[1 << 20];

static void write_value(TandemkvBytes key) {
  const TandemkvOperation operation = {
      .kind = TANDEMKV_SET, .key = key, .field = {"save", 4}, .value = {value, sizeof value}};
  TandemkvEvent* reply = tandemkv_execute_request(
      session, &(TandemkvRequest){.operations = &operation, .operation_count = 1});
  printf("code=%d", reply->code);
  tandemkv_free_event(reply);
  tandemkv_open_session(client, "no token");
  printf(" last_error_code=%d has_message=%d has_metrics=%d\n", tandemkv_get_last_error_code(),
         strstr(tandemkv_get_last_error_message(), "token") != NULL,
         strstr(tandemkv_format_metrics(client), "client_pending_requests") != NULL);
}

static void save_and_close(void) {
  memset(value, 'b', sizeof value);
  write_value((TandemkvBytes){"exit", 4});
  tandemkv_free_session(session);
  tandemkv_free_client(client);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || atexit(save_and_close) != 0) {
    return 2;
  }
  client = tandemkv_open_client(arguments[1], &(TandemkvOptions){.default_timeout_ms = 60000});
  session = tandemkv_open_session(client, NULL);
  write_value((TandemkvBytes){"", 0}); /* It is invalid, so it needs no connection. */
  return 0;
}
