// Questions that wait for one relay travel together.
#include "ledger/service/batcher.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/parallel.h"
#include "ledger/service/codec.h"

namespace sidelink::ledger {
namespace {

using testing::ElementsAre;

// The size of each request but the first, which lasts until every question has been asked.
std::vector<size_t> requests_for(size_t count, size_t question_bytes, size_t answers_max,
                                 size_t bytes_max = SIZE_MAX) {
  Batcher batcher;
  std::vector<size_t> sizes;
  const Batcher::Send send = [&](std::span<const std::string_view> questions) {
    while (sizes.empty() && batcher.waiting() < count) std::this_thread::sleep_for(1ms);
    std::vector<Result<std::string>> answers;
    for (const std::string_view question : questions) answers.emplace_back(question);
    answers.resize(sizes.empty() ? 1 : std::min(answers.size(), answers_max));
    sizes.push_back(questions.size());
    return answers;
  };
  EXPECT_TRUE(for_each_index(count, count, [&](size_t number) {
    const std::string question = std::to_string(number) + std::string(question_bytes, '.');
    return batcher.ask(question, send, false, bytes_max).map([&](const std::string& answer) {
      EXPECT_EQ(answer, question);
    });
  }));
  return {sizes.begin() + 1, sizes.end()};
}

TEST(Batcher, AllThatWaitedGoInOneRequest) { EXPECT_THAT(requests_for(64, 10, 64), ElementsAre(63)); }

TEST(Batcher, ThoseThatWereNotAnsweredAreAskedAgain) {
  EXPECT_THAT(requests_for(8, 10, 3), ElementsAre(7, 4, 1));
}

TEST(Batcher, NoRequestIsOverARelaysLimit) {
  EXPECT_THAT(requests_for(6, kQuestionBytesMax / 3, 64), ElementsAre(2, 2, 1));
}

TEST(Batcher, NorOverTheUplinksRoomUnlessOneQuestionIs) {
  EXPECT_THAT(requests_for(6, 1000, 64, 2500), ElementsAre(2, 2, 1));
  EXPECT_THAT(requests_for(3, 1000, 64, 500), ElementsAre(1, 1));
}

TEST(Batcher, AReplyThatIsCutShortInsideAPartIsRefused) {
  std::string reply;
  put_part(reply, std::string("an answer"));
  for (size_t size = 0; size < reply.size(); ++size) EXPECT_FALSE(decode_parts(reply.substr(0, size)));
  put_part(reply, fail("a reason"));
  const std::vector<Result<std::string>> parts = decode_parts(reply).value();
  ASSERT_EQ(parts.size(), 2);
  EXPECT_EQ(parts[0].value(), "an answer");
  EXPECT_EQ(parts[1].error().message, "a reason");
}

}  // namespace
}  // namespace sidelink::ledger
