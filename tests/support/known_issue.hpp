#pragma once

#include <type_traits>

#include <gmock/gmock.h>

namespace punctual {

template <typename Result>
struct KnownIssue {
    ::testing::Matcher<const Result&> right;     ///< What the result would be without the bug.
    ::testing::Matcher<const Result&> at_worst;  ///< The floor: the bug explains no result beyond it.
};

/// The one way in which a test expects a failure. It fails the test if the bug has got worse, or no longer shows.
/// The test's set-up and its other assertions count as usual. known_issue.py is the same for Python.
template <typename Result>
void expect_known_issue(const Result& seen, const KnownIssue<std::type_identity_t<Result>>& issue,
                        const char* file = __builtin_FILE(), int line = __builtin_LINE()) {
    const ::testing::ScopedTrace trace(file, line, "a known issue");
    EXPECT_THAT(seen, ::testing::Not(issue.right)) << "It no longer shows. If it is fixed, assert the right result.";
    EXPECT_THAT(seen, ::testing::AnyOf(issue.right, issue.at_worst)) << "This is worse than the known issue.";
}

}  // namespace punctual
