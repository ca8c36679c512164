/* Makes a trade through the C API, twice, and prints both outcomes and the buyer's record. */
#include <stdio.h>

#include "tandemkv/tandemkv.h"

#define BYTES(literal) \
  { literal, sizeof(literal) - 1 }
#define REQUEST(operations) \
  { operations, sizeof(operations) / sizeof((operations)[0]) }

int main(int argument_count, char** arguments) {
  const TandemkvOptions options = {.default_timeout_ms = 20000};
  TandemkvClient* client = tandemkv_open_client(arguments[argument_count - 1], &options);
  if (client == NULL) {
    fprintf(stderr, "%s\n", tandemkv_get_last_error_message());
    return 1;
  }
  TandemkvSession* session = tandemkv_open_session(client, NULL);

  const TandemkvOperation grant[] = {{TANDEMKV_SET, BYTES("c:1"), BYTES("coins"), BYTES("150")}};
  const TandemkvOperation trade[] = {
      {TANDEMKV_REQUIRE_AT_LEAST, BYTES("c:1"), BYTES("coins"), .integer = 100},
      {TANDEMKV_INCREMENT, BYTES("c:1"), BYTES("coins"), .integer = -100},
      {TANDEMKV_INCREMENT, BYTES("c:2"), BYTES("coins"), .integer = 100},
      {TANDEMKV_SET, BYTES("c:1"), BYTES("item:7"), BYTES("axe")}};
  const TandemkvRequest requests[] = {REQUEST(grant), REQUEST(trade), REQUEST(trade)};
  for (uint64_t index = 0; index < 3; ++index) {
    tandemkv_submit_request(session, &requests[index], index);
  }
  for (int count = 0; count < 3; ++count) {
    TandemkvEvent* event = tandemkv_take_event(client, -1);
    printf("request %d: code %d\n", (int)event->user_data, event->code);
    tandemkv_free_event(event);
  }

  const TandemkvOperation read[] = {{TANDEMKV_GET_PREFIX, BYTES("c:1")}};
  TandemkvEvent* reply = tandemkv_execute_request(session, &(TandemkvRequest)REQUEST(read));
  for (size_t index = 0; reply->code == TANDEMKV_OK && index < reply->results->field_count;
       ++index) {
    const TandemkvField* field = &reply->results->fields[index];
    printf("%s=%s\n", field->name.data, field->value.data);
  }
  tandemkv_free_event(reply);
  tandemkv_free_session(session);
  tandemkv_free_client(client);
  return 0;
}
