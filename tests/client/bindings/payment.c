/* Sends two payments under one idempotency key through the C API, and prints each outcome. */
#include <stdio.h>

#include "tandemkv/tandemkv.h"

int main(int argument_count, char** arguments) {
  const TandemkvOptions options = {.default_timeout_ms = 20000};
  TandemkvClient* client = tandemkv_open_client(arguments[argument_count - 1], &options);
  if (client == NULL) {
    fprintf(stderr, "%s\n", tandemkv_get_last_error_message());
    return 1;
  }
  TandemkvSession* session = tandemkv_open_session(client, NULL);

  const TandemkvIdempotencyKey key = {{"payment:1", 9}};
  const int64_t amounts[] = {500, 500, 700};
  for (int index = 0; index < 3; ++index) {
    const TandemkvOperation credit = {
        TANDEMKV_INCREMENT, {"payer", 5}, {"coins", 5}, .integer = amounts[index]};
    TandemkvEvent* reply =
        tandemkv_execute_idempotent_request(session, &(TandemkvRequest){&credit, 1}, &key);
    printf("code=%d is_repeat=%d coins=%s\n", reply->code, reply->is_repeat,
           reply->code == TANDEMKV_OK ? reply->results->value.data : "");
    tandemkv_free_event(reply);
  }
  tandemkv_free_session(session);
  tandemkv_free_client(client);
  return 0;
}
