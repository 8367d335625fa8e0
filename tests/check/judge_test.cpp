// Whole folders: parts from several machines, bad input, and the report in a browser.
#include <fmt/core.h>

#include <cstdlib>

#include "base/file.h"
#include "check/drive.h"
#include "lab/record/record_writer.h"
#include "lab/report/report.h"

namespace sidelink::lab::check {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string error_of(const fs::path& folder) {
  const auto judgement = judge(folder);
  return judgement ? "" : judgement.error().message;
}

// Convoy 0 is the drive, on one machine. Convoy 1, on another, is one car with one unexplained datagram.
class TwoMachines : public testing::Test {
 protected:
  TwoMachines() {
    Drive drive;
    drive.rescue(50);
    drive.lose(60);
    drive.run.convoys.push_back({0, {CarId{20}}});
    const SiteFault fault{at(1s), kHome, SiteTrouble::kSlowDisk, at(2s)};
    drive.fault(fault);
    drive.write(all_ / "one");
    EXPECT_TRUE(begin_records(all_, drive.run) && begin_records(all_ / "two", drive.run) &&
                begin_records(parts_, drive.run));
    RecordWriter writer = RecordWriter::create(all_ / "two", "drive", drive.run).value();
    writer.add(fault);
    writer.add(MeteredDatagram{.at = at(1s), .car = CarId{20}, .bytes = 50});
    writer.add(RelayFigures{kNeighbour, 900, 2s, 300us, 5'000'000});
    writer.add(RelayFigures{kHome, 800, 3s, 400us, 6'000'000});
    writer.add(HarnessLag{1500us, 4ms});
    EXPECT_TRUE(writer.close());
  }

  const ScratchFolder scratch_;
  const fs::path all_ = scratch_.path() / "all";
  const fs::path parts_ = scratch_.path() / "parts";
};

TEST_F(TwoMachines, PartsGiveTheSameVerdictAsTheRecords) {
  ASSERT_TRUE(judge_part(all_ / "one", parts_ / "one.tally"));
  ASSERT_TRUE(judge_part(all_ / "two", parts_ / "two.tally"));
  const Judgement whole = judge(all_, 2).value();
  const Judgement joined = judge(parts_).value();
  EXPECT_EQ(joined.summary, whole.summary);
  EXPECT_EQ(joined.charts, whole.charts);
  EXPECT_EQ(judge(all_, 1).value().summary, whole.summary);
  EXPECT_EQ(whole.charts["faults"].size(), 1);
  EXPECT_EQ(whole.summary["relay"]["cpu_s"], 2);
  EXPECT_THAT(whole.verdict,
              testing::AllOf(HasSubstr("FAIL"), HasSubstr("no_stream_named"), HasSubstr("too small")));
}

TEST_F(TwoMachines, AMissingOrRepeatedMachineIsAnError) {
  ASSERT_TRUE(judge_part(all_ / "one", parts_ / "one.tally"));
  EXPECT_THAT(error_of(parts_), HasSubstr("no records of convoy 1"));
  ASSERT_TRUE(judge_part(all_ / "one", all_ / "one.tally"));
  EXPECT_THAT(error_of(all_), HasSubstr("convoy 0 is there twice"));
}

TEST_F(TwoMachines, APartOfAnotherRunIsAnError) {
  Drive other;
  other.run.seed = 2;
  other.write(scratch_.path() / "other");
  ASSERT_TRUE(judge_part(scratch_.path() / "other", parts_ / "other.tally"));
  EXPECT_THAT(error_of(parts_), HasSubstr("other.tally: it is of another run"));
}

TEST(Judge, EarlierRunsInTheFolderAreNotMixedIn) {
  const ScratchFolder folder;
  Drive drive;
  drive.write(folder / "finished");
  ASSERT_TRUE(report::judge_and_report(folder / "finished"));
  Drive other;
  other.run.seed = 2;
  other.write(folder / "interrupted");
  drive.write(folder.path());
  EXPECT_TRUE(report::judge_and_report(folder.path()).value().passed);
  drive.write(folder.path());
  EXPECT_FALSE(fs::exists(folder / "summary.json"));
}

TEST(Judge, AFolderThatIsNoRunIsAnError) {
  const ScratchFolder folder;
  EXPECT_THAT(error_of(folder.path()), HasSubstr("run.json: cannot read it"));
  ASSERT_TRUE(write_file_atomically(folder.path() / "run.json", "{\n\"version\": }"));
  EXPECT_THAT(error_of(folder.path()), HasSubstr("line 2"));
  ASSERT_TRUE(write_file_atomically(folder.path() / "run.json", R"({"version": 99})"));
  EXPECT_THAT(error_of(folder.path()), HasSubstr("version 99"));
}

TEST(CheckCommand, ExitsTwoOnBadInputZeroOnAPassAndOneOnAViolation) {
  const ScratchFolder folder;
  const auto exit_code = [&] {
    const int status = std::system(
        fmt::format("'{}' check '{}' >/dev/null 2>&1", SIDELINK_PROGRAM, folder.path().string()).c_str());
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  };
  EXPECT_EQ(exit_code(), 2);
  Drive drive;
  drive.write(folder.path());
  EXPECT_EQ(exit_code(), 0);
  drive.show(7);
  drive.write(folder.path());
  EXPECT_EQ(exit_code(), 1);
}

// The page as Chromium has it once its scripts have run.
std::string render_in_browser(const fs::path& folder) {
  const std::string command = fmt::format(
      "chromium --headless --no-sandbox --disable-gpu --disable-background-networking --no-proxy-server "
      "--host-resolver-rules='MAP * ~NOTFOUND' --user-data-dir='{0}/profile' --dump-dom "
      "'file://{0}/report.html' "
      ">'{0}/dom.html' 2>'{0}/browser.log'",
      folder.string());
  EXPECT_EQ(std::system(command.c_str()), 0) << read_file(folder / "browser.log").value_or("");
  return read_file(folder / "dom.html").value_or("");
}

TEST(Report, ABrowserWithNoNetworkDrawsEveryChartAndUsersTextStaysText) {
  Drive drive;
  drive.run.scenario = "</script><i>{{library}}";
  drive.rescue(50);
  drive.lose(60);
  drive.of<Shown>(7).hash ^= 1;
  drive.fault({at(1s), kHome, SiteTrouble::kBlackout, at(2s)});
  const ScratchFolder folder;
  drive.write(folder.path());
  const Judgement judgement = report::judge_and_report(folder.path()).value();
  EXPECT_EQ(nlohmann::ordered_json::parse(read_file(folder.path() / "summary.json").value()),
            judgement.summary);

  const std::string page = render_in_browser(folder.path());
  for (const char* expected :
       {R"(<body data-charts="7">)", R"(class="broken">1 promise broken<)",
        R"(<h1 id="name">&lt;/script&gt;&lt;i&gt;{{library}}</h1>)",
        "<small>At 0.292 s, car 11 (convoy 0, position 1)", "Missed 1 of 101 frames (0.99%)",
        "<td>The loss was not noticed in time to ask for a repair</td><td>1</td>"})
    EXPECT_NE(page.find(expected), std::string::npos) << expected;
}

}  // namespace
}  // namespace sidelink::lab::check
