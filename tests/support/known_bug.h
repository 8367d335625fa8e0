// Marks checks that fail today because of a bug that is still open. docs/known-issues.md names each such
// test.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <iostream>

namespace sidelink {

// Passes while one of `checks` fails, and fails once they all hold, so that a fix must remove the mark.
// The scene is set up outside `checks`, where a failure is still a failure.
inline void known_bug(const std::function<void()>& checks) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    checks();
  }
  for (int i = 0; i < results.size(); ++i) {
    if (results.GetTestPartResult(i).failed()) {
      std::cout << "EXPECTED FAILURE: " << results.GetTestPartResult(i).summary() << '\n';
      return;
    }
  }
  ADD_FAILURE() << "This known bug no longer shows. Remove its mark, and its row in docs/known-issues.md.";
}

}  // namespace sidelink
