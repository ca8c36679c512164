#pragma once

#include <memory>
#include <string_view>

#include "archive/objects/object_store.h"

namespace tandemkv {

// url is file:///PATH or s3://BUCKET[/PREFIX], without percent-encoding. The directory or the
// bucket must exist, which the first call tests. A bucket needs the environment variables
// AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and may have
// AWS_SESSION_TOKEN. They have no defaults, and there is no other source of credentials.
Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url);

}  // namespace tandemkv
