#pragma once

#include <span>
#include <vector>

#include "data/effects.h"
#include "wire/subscriptions.h"

namespace tandemkv {

// Appends to changes, which is empty, what one request's effects on one record mean to a user. It
// reads no state, so it also describes old entries. The views point into the effects.
void describe_effects(std::span<const Effect> effects, std::vector<ChangeView>& changes);

}  // namespace tandemkv
