// The checker's names in plain words, for a reader who has no manual. The verdict and the report share them.
#pragma once

#include <string>
#include <vector>

#include "lab/check/summary.h"

namespace sidelink::lab::check {

// A promise of kPromises, as a sentence.
std::string state_promise(const Json& summary, const std::string& promise);

struct Reason {
  std::string words;
  uint64_t frames = 0;
  uint64_t in_burst = 0;  // of those
};

// Why frames were missed, the commonest reason first. Causes that a viewer need not tell apart share one.
std::vector<Reason> explain_misses(const Json& frames);

std::string with_commas(uint64_t number);

}  // namespace sidelink::lab::check
