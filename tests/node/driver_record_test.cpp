// The pictures of the driver's record.
#include "node/record/driver_record.h"

#include <gmock/gmock.h>

#include <fstream>

#include "node/record/picture_entry.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

// Out of order, `sidelink seen` would film a lost view where the driver had video.
TEST(DriverRecord, PicturesThatAreNotKeptKeepTheirPlace) {
  const ScratchFolder folder;
  {
    DriverRecord record(folder.path(), 1);
    Witness witness(record, "ahead");
    const media::Picture picture({1280, 720});
    // The others are in a bitstream that the record does not follow.
    for (int frame = 0; frame < 10; ++frame)
      witness.shown({.picture = witness.copy(frame % 2 == 0 ? &picture : nullptr)});
  }
  std::string kept;
  for (const auto& file : RingFiles::list(folder.path() / kRecordFolder, kPicturesExtension)) {
    const std::string bytes = read_file(file).value();
    for (ByteReader in(bytes_of(bytes)); in.remaining() > 0;) {
      in.get<uint64_t>();
      in.get_bytes(in.get_varint());
      kept += in.get_bytes(in.get_varint()).empty() ? '-' : 'P';
    }
  }
  EXPECT_EQ(kept, "P-P-P-P-P-");
}

TEST(DriverRecord, ABlankHasItsWordsInThePlaceOfAJpegFile) {
  EXPECT_EQ(write_entry({.unix_micros = 7, .output = "ahead", .lost = "no view"}),
            std::string(7, '\0') + "\007\005ahead\014lost\tno view");
}

TEST(DriverRecord, ACarThatDoesNotStartTouchesNothing) {
  const ScratchFolder folder;
  const std::filesystem::path seen = folder.path() / kRecordFolder;
  {
    DriverRecord record(folder.path(), 1);
    Witness(record, "ahead").shown({});
  }
  const std::string lines = read_file(RingFiles::list(seen, kLinesExtension).at(0)).value();
  {
    DriverRecord refused(folder.path(), 0);
    Witness(refused, "ahead").lost("nothing has been shown yet");
  }
  EXPECT_EQ(RingFiles::list(seen, kPicturesExtension).size(), 1U);
  EXPECT_EQ(read_file(RingFiles::list(seen, kLinesExtension).back()), lines);
}

TEST(DriverRecord, PicturesAreDeletedByTheTimeThatTheNewerOnesCover) {
  const ScratchFolder folder;
  const std::filesystem::path seen = folder.path() / kRecordFolder;
  std::filesystem::create_directory(seen);
  for (int run = 0; run < 70; ++run) {  // of a second each, and an hour apart
    std::string entries;
    for (int64_t n = 0; n <= 10; ++n) entries += write_entry({run * 3'600'000'000 + n * 100'000, "ahead"});
    std::ofstream(seen / fmt::format("{:010}{}", run, kPicturesExtension)) << entries << "torn";
  }
  for (int run = 0; run < 5; ++run) DriverRecord(folder.path(), 1).start();
  EXPECT_EQ(RingFiles::list(seen, kPicturesExtension).size(), 60U);
}

// The entries, less the first one's date.
std::string kept_after(const std::function<void(Witness&)>& drive,
                       Witness::Proof proof = Witness::Proof::kTaken) {
  const ScratchFolder folder;
  {
    DriverRecord record(folder.path(), 1);
    record.start();
    Witness witness(record, "ahead", proof);
    drive(witness);
  }
  std::string kept;
  for (const auto& file : RingFiles::list(folder.path() / kRecordFolder, kPicturesExtension))
    kept += read_file(file).value();
  return kept.erase(0, sizeof(uint64_t));
}

TEST(DriverRecord, AnOutputWithNoScreenTakesNoneOfTheKeptMinutes) {
  EXPECT_EQ(kept_after(
                [](Witness& witness) {
                  witness.shown({});
                  witness.blanked("");
                },
                Witness::Proof::kNoScreen),
            "");
}

TEST(DriverRecord, AWarningThatThePlayerDrawsIsOnTheKeptPicture) {
  const auto kept_with = [](const char* warning) {
    return kept_after([&](Witness& witness) {
      const media::Picture picture({320, 180});
      witness.shown({.warning = warning, .picture = witness.copy(&picture), .decoded = true});
    });
  };
  EXPECT_EQ(kept_with(""), kept_with(""));
  EXPECT_NE(kept_with("UNVERIFIED"), kept_with(""));
}

TEST(DriverRecord, TheWordsOfABlankBeforeARunsFirstPictureAreKept) {
  const std::string kept = kept_after([](Witness& witness) { witness.blanked("NO CAMERA AHEAD"); });
  EXPECT_THAT(kept, testing::HasSubstr("NO CAMERA AHEAD"));
}

}  // namespace
}  // namespace sidelink::node
