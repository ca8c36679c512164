/* Writes three scores through the C API, and prints those above 1 from the highest. */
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

  const TandemkvBytes members[] = {{"ada", 3}, {"bob", 3}, {"eve", 3}};
  const TandemkvRange range = {
      TANDEMKV_BY_SCORE, &(TandemkvBound){.score = 1, .is_exclusive = true}, .is_descending = true};
  char values[4][64];
  TandemkvOperation operations[4];
  for (int index = 0; index < 4; ++index) {
    const size_t size = index < 3
                            ? tandemkv_encode_scored_member(members[index], 1 + index / 2.0,
                                                            values[index], sizeof values[index])
                            : tandemkv_encode_range(&range, values[index], sizeof values[index]);
    operations[index] = (TandemkvOperation){index < 3 ? TANDEMKV_SET_SCORE : TANDEMKV_GET_RANGE,
                                            {"c", 1},
                                            {"scores", 6},
                                            {values[index], size}};
  }
  TandemkvEvent* reply = tandemkv_execute_request(session, &(TandemkvRequest){operations, 4});
  const TandemkvItem* items = tandemkv_get_items(reply, 3);
  for (size_t index = 0; items != NULL && index < reply->results[3].item_count; ++index) {
    printf("%s=%g\n", items[index].value.data, items[index].score);
  }
  tandemkv_free_event(reply);
  tandemkv_free_session(session);
  tandemkv_free_client(client);
  return 0;
}
