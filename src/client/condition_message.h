#pragma once

#include "tandemkv/reply.h"
#include "tandemkv/request.h"

namespace tandemkv {

// Adds the key, field and expected value of the false condition to the message of reply. A shard
// sends only the condition's index, since it stores every result for retries.
void describe_false_condition(const Request& request, Reply& reply);

}  // namespace tandemkv
