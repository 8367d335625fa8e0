// What users type: addresses, TOML and CSV, and the files that hold them.
#include <gmock/gmock.h>

#include "base/csv.h"
#include "base/file.h"
#include "base/random.h"
#include "base/toml_table.h"
#include "support/scratch_folder.h"

namespace sidelink {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

TEST(Address, ReadsBackAndRefusesTheRest) {
  for (const char* text : {"127.0.0.1:7400", "0.0.0.0:0", "[::1]:65535", "[2001:db8::7]:1"})
    EXPECT_EQ(to_string(parse_address(text).value()), text);
  EXPECT_EQ(parse_address("127.0.0.1:9").value(), loopback_address(9));
  for (const char* text : {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:-1", "::1:80",
                           "[::1]", "[]:1", "relay:80", "127.0.0.1:80x"})
    EXPECT_FALSE(parse_address(text)) << text;
}

TEST(File, IsReplacedWholeAndLeavesNoDraft) {
  const ScratchFolder folder;
  ASSERT_TRUE(write_file_atomically(folder / "a", "the first content"));
  ASSERT_TRUE(write_file_atomically(folder / "a", "\xef\xbb\xbfnext"));
  EXPECT_EQ(read_text_file(folder / "a").value(), "next");
  EXPECT_THAT(read_file(folder / "a", 3).error().message, HasSubstr("limit of 3 bytes"));
  EXPECT_THAT(read_file(folder.path()).error().message, HasSubstr("Is a directory"));
  std::filesystem::create_directory(folder / "b");
  EXPECT_THAT(write_file_atomically(folder / "b", "").error().message, HasSubstr("b: cannot write it"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 2);
}

std::string toml_error(std::string_view text) {
  const Result<> outcome = TomlTable::parse(text, "f.toml").and_then([](const TomlTable& file) {
    file.integer("count", 1, 1, 3);
    file.table("video").number("rate", 4, 0);
    for (const TomlTable& event : file.tables("events"))
      event.choice("do", TomlTable::kRequired, {"cut", "kill"});
    file.numbers("delay", 0, 9);
    return file.finish();
  });
  return outcome ? "" : outcome.error().message;
}

TEST(TomlTable, MistakesNameTheFileLineAndKey) {
  EXPECT_EQ(toml_error("\xef\xbb\xbf"
                       "count = 3\r\n\r\n[video]\r\nrate = 2\r\n"),
            "");
  EXPECT_EQ(toml_error("\ncount = 4"), "f.toml:2: count: must be from 1 to 3, not 4");
  EXPECT_EQ(toml_error("count = 1.5"), "f.toml:1: count: must be a whole number");
  EXPECT_EQ(toml_error("[video]\nrate = nan"), "f.toml:2: video.rate: must be a number");
  EXPECT_EQ(toml_error("[video]\nzoom = 1\nfps = 1"), "f.toml:2: video.zoom: unknown key");
  EXPECT_EQ(toml_error("[[events]]\ndo = 'cut'\n[[events]]"), "f.toml:3: events.do: is missing");
  EXPECT_EQ(toml_error("[[events]]\ndo = 'cut'\nx = 1"), "f.toml:3: events.x: unknown key");
  EXPECT_EQ(toml_error("[[events]]\ndo = 1"), "f.toml:2: events.do: must be one of \"cut\", \"kill\"");
  EXPECT_EQ(toml_error("[events]"), "f.toml:1: events: must be written [[events]]");
  EXPECT_EQ(toml_error("delay = [1,\n10]"), "f.toml:2: delay: each item must be from 0 to 9, not 10");
  EXPECT_THAT(toml_error("\ncount = = 1"), StartsWith("f.toml:2: "));
}

TEST(TomlTable, AMisspeltKeyIsNamedBeforeTheErrorsThatItCauses) {
  EXPECT_EQ(toml_error("[[events]]\ndoo = 'cut'"), "f.toml:2: events.doo: unknown key; did you mean 'do'?");
  EXPECT_EQ(toml_error("cuont = 1"), "f.toml:1: cuont: unknown key; did you mean 'count'?");
  EXPECT_EQ(toml_error("rat = 1"), "f.toml:1: rat: unknown key") << "'rate' belongs to another table";
}

TEST(TomlTable, QuotedTextStaysTextAndPathsFollowTheFile) {
  const std::string text = "a\"\n\\ é = 1";
  const TomlTable file = TomlTable::parse("name = " + toml_quoted(text) + "\nkey = 'k'", "in/f.toml").value();
  EXPECT_EQ(file.text("name", ""), text);
  EXPECT_EQ(toml_quoted(R"(the "A" team)"), R"("the \"A\" team")");
  EXPECT_EQ(file.path("key", ""), std::filesystem::current_path() / "in/k");
  EXPECT_EQ(file.path("absent", ""), "");
}

TEST(TomlTable, AKeyOfTooManyPartsIsRefusedWhereverItStands) {
  for (const std::string part : {"a.", "'a'.", "\"=\" . ", "\"\\\"#\"."}) {
    std::string key;
    for (int count = 0; count < 100'000; ++count) key += part;
    key += "a";
    for (const std::string& line :
         {key + " = 1", "[" + key + "]", "[[" + key + "]]", "t = {" + key + " = 1}"}) {
      EXPECT_EQ(TomlTable::parse("s = '''it's \"'''' # don't\n" + line, "f").error().message,
                "f:2: a key has over 8 dotted parts");
    }
  }
  EXPECT_TRUE(TomlTable::parse(
      "# ..........\nb = '..........'\na = [0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9]", "f"));
}

Result<std::vector<CsvRow>> rows_of(CsvFile& file) {
  std::vector<CsvRow> rows;
  const auto keep = [&](const CsvRow& row) {
    rows.push_back(row);
    return Result<>();
  };
  return file.for_each_row(keep).map([&] { return rows; });
}

Result<double> number_in(const std::string& text, DecimalMark mark = DecimalMark::kUnknown) {
  CsvFile file = CsvFile::parse(text, "f", "a").value();
  return file.number(rows_of(file).value().at(0), 0, mark);
}

TEST(Csv, UntidyFilesReadLikeCleanOnes) {
  auto file = CsvFile::parse("\xef\xbb\xbf\r\nName, Loss,\r\n,,\r\n\"a,\"\"b\"\"\nc\" , 0.5\r\n\r\nd,x",
                             "f.csv", "name")
                  .value();
  const std::vector<CsvRow> rows = rows_of(file).value();
  ASSERT_EQ(rows.size(), 2);
  EXPECT_THAT(rows[0].fields, ElementsAre("a,\"b\"\nc", "0.5"));
  EXPECT_EQ(file.column("loss").value(), 1);
  EXPECT_EQ(file.number(rows[0], 1).value(), 0.5);
  EXPECT_EQ(file.number(rows[1], 1).error().message, "f.csv:7: Loss: 'x' is not a number");
  EXPECT_FALSE(file.whole_number(rows[0], 1));
  EXPECT_EQ(file.column("time").error().message, "f.csv:2: the header has no column 'time'");
}

TEST(Csv, FindsTheHeaderAndItsSeparatorBelowTitles) {
  for (const char* text : {"Usage, January\nTime ms\nTime ms,,bytes\n7,,1.5\n",
                           "sep=;\n\"Usage\";;\n\"time_ms\";note;bytes\n7;a, b;1,5\n",
                           "Usage\n\ntime_ms\tnote\tbytes\n7\t\t1.5\n"}) {
    auto file = CsvFile::parse(text, "f", "time_ms").value();
    const std::vector<CsvRow> rows = rows_of(file).value();
    ASSERT_EQ(rows.size(), 1) << text;
    EXPECT_EQ(rows[0].line, 4) << text;
    EXPECT_EQ(file.number(rows[0], file.column("bytes").value()).value(), 1.5) << text;
  }
}

TEST(Csv, DoesNotGuessWhetherAMarkMeansThousands) {
  for (const char* text :
       {"a;b\n6.881;", "a;b\n-6,881;", "a\tb\n6,881\t", "a,b\n\"6,881\",", "a\tb\n6.881\t", "a,b\n6.881,"})
    EXPECT_THAT(number_in(text).error().message, HasSubstr("881' could be thousands or a fraction")) << text;
  EXPECT_EQ(number_in("a;b\n0,125;").value(), 0.125);
  EXPECT_EQ(number_in("a,b\n6.125,", DecimalMark::kPoint).value(), 6.125);
  EXPECT_EQ(number_in("a;b\n6,125;", DecimalMark::kComma).value(), 6.125);
  EXPECT_EQ(number_in("a;b\n6,125;", DecimalMark::kPoint).value(), 6125);
  EXPECT_FALSE(number_in("a;b\n0,125;", DecimalMark::kPoint));
}

TEST(Csv, ReadsNumbersOfAnyCountryThatCanBeReadOnlyOneWay) {
  for (const std::string text :
       {"1.204.000,5", "1,204,000.5", "1 204 000,5", "1\u00a0204\u202f000,5", "1'204'000.5"}) {
    EXPECT_EQ(number_in("a;b\n" + text).value(), 1'204'000.5) << text;
    for (const std::string& negative : {"-" + text, "\u2212" + text, text + "-", "(" + text + ")"})
      EXPECT_EQ(number_in("a;b\n" + negative).value(), -1'204'000.5) << negative;
  }
  EXPECT_EQ(number_in("a;b\n1.204.000").value(), 1'204'000);
  EXPECT_EQ(number_in("a;b\n2,5E-1").value(), 0.25);
  for (const std::string text : {"1250.000,5", "1,20,4", "1.2.3", "--5", "-", "()", "nan", "1,2.5", "5 MB"})
    EXPECT_FALSE(number_in("a;b\n" + text)) << text;
}

TEST(Csv, ALongFileReadsWholeWhereverItsBlocksEnd) {
  const ScratchFolder folder;
  SeededEntropy draw(1);
  std::vector<std::string> notes;
  std::string text = "a,note\r\n";
  while (text.size() < 40 * CsvFile::kRowBytesMax) {
    notes.emplace_back(1 + draw.next() % (draw.next() % 50 == 0 ? 30'000 : 40), "x,\"\n"[draw.next() % 4]);
    text += "1," + csv_text(notes.back()) + "\r\n";
  }
  ASSERT_TRUE(write_file_atomically(folder / "f", text));
  CsvFile file = CsvFile::load(folder / "f", "a").value();
  const std::vector<CsvRow> rows = rows_of(file).value();
  EXPECT_TRUE(std::ranges::equal(rows, notes, {}, [](const CsvRow& row) { return row.fields[1]; }));
}

TEST(Csv, BrokenFilesNameTheLine) {
  const auto error_in = [](const std::string& text) {
    return CsvFile::parse(text, "f", "a")
        .and_then([](CsvFile file) { return rows_of(file); })
        .error()
        .message;
  };
  EXPECT_THAT(error_in("1,2\n"), StartsWith("f:1: there is no header"));
  EXPECT_EQ(error_in("a,b\n1,2,3"), "f:2: 3 fields, but the header has 2");
  EXPECT_THAT(error_in("a,b\n\"1"), StartsWith("f:2: a quoted field"));
  EXPECT_EQ(error_in("a,b\n" + std::string(70'000, '1')), "f:2: the row is over 65536 bytes");
  EXPECT_THAT(error_in("\n"), HasSubstr("empty"));
}

TEST(Csv, WrittenTextIsNeverAFormula) {
  EXPECT_EQ(csv_text("plain"), "plain");
  EXPECT_EQ(csv_text("a,\"b"), "\"a,\"\"b\"");
  EXPECT_EQ(csv_text("=1+1"), "\"'=1+1\"");
}

}  // namespace
}  // namespace sidelink
