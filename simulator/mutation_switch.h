#pragma once

#include "common/instrumentation.h"

// True while the mutation check breaks the named rule. Only the copies of src/ that
// apply_mutations.py writes use it.
#define IS_MUTATED(name) (GET_INSTRUMENTATION_POINT(name).is_mutated)
