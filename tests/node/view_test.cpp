#include "node/car/display/view.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "base/file.h"
#include "media/codec/tile_encoder.h"
#include "media/rtp/lost_view.h"
#include "media/sources/road.h"
#include "node/car/display/notes.h"
#include "node/car/display/rtp_output.h"
#include "node/io/clock.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

struct NotingScreen : Screen {
  NotingScreen() : Screen({Takes::kPictures}) {}
  std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture*,
                                  const Receipt&) override {
    stuck.wait(true);
    seen.push_back(fmt::format("show {}", frame.number));
    return kShown;
  }
  void skip(const ReceivedFrame& frame) override { seen.push_back(fmt::format("skip {}", frame.number)); }
  void blank() override {
    blanked = true;
    blanked.notify_all();
  }

  std::vector<std::string> seen;
  std::atomic<bool> blanked = false;
  std::atomic<bool> stuck = false;
};

ReceivedFrame frame(FrameNumber number, std::optional<FrameNumber> reference, Duration left,
                    Codec codec = Codec::kGenerated) {
  return {.codec = codec,
          .number = number,
          .reference = reference,
          .deadline = system_now() + left,
          .bytes = {1}};
}

TEST(View, ShowsNothingLateAndNothingBuiltOnAFrameThatFailed) {
  NotingScreen screen;
  ViewCounters counters;
  int failures = 0;
  {
    View view(screen, counters, [&] { ++failures; });
    view.offer(frame(1, {}, -1us));
    view.offer(frame(2, 1, 1h));
    view.offer(frame(3, 2, 2h, Codec::kVp8));  // one byte is no picture
    view.offer(frame(4, 3, 3h));
    view.offer(frame(5, {}, 4h));
  }
  EXPECT_THAT(screen.seen, ElementsAre("skip 1", "show 2", "show 5"));
  EXPECT_EQ(failures, 2);
  EXPECT_TRUE(screen.blanked);
}

TEST(View, TheBlankThatEndsAWatchAlreadySaysWhatFollows) {
  struct BlankingScreen : NotingScreen {
    void annotate(const Notes& next) override { notes = next; }
    void blank() override { seen.push_back("blank " + notes.lost_reason); }
    Notes notes;
  } screen;
  ViewCounters counters;
  {
    View view(screen, counters, [] {});
    view.offer(frame(1, {}, 1h));
    view.end_watch({.lost_reason = "NO CAMERA AHEAD"});
  }
  EXPECT_THAT(screen.seen, ElementsAre("show 1", "blank NO CAMERA AHEAD"));
}

TEST(View, AKeyFrameOfferedSinceAnswersTheNeedForOne) {
  NotingScreen screen;
  ViewCounters counters;
  std::atomic<bool> asked = false;
  View view(screen, counters, [&] {
    asked = true;
    asked.notify_all();
  });
  view.offer(frame(1, {}, 1h, Codec::kVp8));
  asked.wait(false);
  EXPECT_TRUE(view.key_wanted());
  view.offer(frame(2, {}, 2h));
  EXPECT_FALSE(view.key_wanted());
}

TEST(View, BlanksWithNoHelpFromTheNetworksThread) {
  NotingScreen screen;
  ViewCounters counters;
  View view(screen, counters, [] {});
  view.offer(frame(1, {}, 1h));
  screen.blanked.wait(false);
  EXPECT_TRUE(view.lost());
  EXPECT_EQ(counters.lost, 1U);
}

TEST(View, AStuckScreenCostsFramesAndNotMemory) {
  NotingScreen screen;
  ViewCounters counters;
  screen.stuck = true;
  {
    View view(screen, counters, [] {});
    for (FrameNumber number = 0; number < 1000; ++number) view.offer(frame(number, {}, 1h + 1s * number));
    screen.stuck = false;
    screen.stuck.notify_all();
  }
  EXPECT_LE(screen.seen.size(), 16U);
  EXPECT_EQ(counters.shown + counters.undecoded, 1000U);
}

// Keeps what it is shown, and decodes it first if it takes a bitstream.
struct KeepingScreen : Screen {
  explicit KeepingScreen(Takes kind, bool regular_keys = false)
      : Screen({.takes = kind, .regular_keys = regular_keys}) {}
  bool decode(const ReceivedFrame& frame) override {
    if (!frame.reference) keys.insert(frame.number);
    decoded = frame.number == fails_at ? nullptr : decoder.decode(frame.bytes).value_or(nullptr);
    return decoded != nullptr;
  }
  std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture* picture,
                                  const Receipt&) override {
    shown[frame.number] = picture != nullptr ? *picture : *decoded;
    return kShown;
  }
  void blank() override {}

  FrameNumber fails_at = 2;
  std::set<FrameNumber> keys;
  media::Vp8Decoder decoder;
  const media::Picture* decoded = nullptr;
  std::map<FrameNumber, media::Picture> shown;
};

TEST(View, OneCarsMarkingIsNotDrawnOnTheNextCarsPicture) {
  const media::PictureFormat format{{640, 368}};
  media::Road road(format);
  ReceivedFrame whole = frame(0, {}, 1h, Codec::kTiles);
  whole.bytes.clear();
  const auto take = [&](const SourceFrame& piece) { ByteWriter(whole.bytes).put_bytes(piece.bytes); };
  ASSERT_TRUE(media::TileEncoder::create({.format = format}).value()->encode(*road.read().value(), {}, take));

  KeepingScreen screen(Screen::Takes::kPictures);
  ViewCounters counters;
  View(screen, counters, [] {}).offer(whole);
  {
    View view(screen, counters, [] {});
    while (++whole.number < 3) {
      whole.sender = CarId{whole.number};
      whole.coverage =
          whole.number == 1 ? Coverage{640, 368, {0, 160, 640, 96}, Narrowing::kLoss} : Coverage{};
      view.begin_watch();
      view.offer(whole);
      view.end_watch();
    }
  }
  EXPECT_FALSE(std::ranges::equal(screen.shown.at(1).bytes(), screen.shown.at(0).bytes()));
  EXPECT_TRUE(std::ranges::equal(screen.shown.at(2).bytes(), screen.shown.at(0).bytes()));
}

TEST(View, DimsTheRoadThatWouldFlashAndWithholdsNoFrame) {
  struct OwnDecoder : Screen {
    OwnDecoder() : Screen({Takes::kBitstream}) {}
    std::optional<ViewTrouble> show(const ReceivedFrame&, const media::Picture*, const Receipt&) override {
      told.push_back(must_dim);
      return kShown;
    }
    std::vector<bool> told;
  } decoder;
  KeepingScreen screen(Screen::Takes::kPictures);
  ViewCounters counters;
  for (Screen* each : std::array<Screen*, 2>{&screen, &decoder}) {
    View view(*each, counters, [] {});
    for (FrameNumber number = 3; number < 7; ++number) {
      ReceivedFrame key = frame(number, {}, 1h, Codec::kVp8);
      key.bytes = media::lost_view_frame(Codec::kVp8, false);
      view.offer(key);
      view.end_watch();
    }
  }
  media::Picture dimmed = screen.shown.at(4);
  media::dim(dimmed);
  EXPECT_EQ(media::pixel_hash(screen.shown.at(3)), media::pixel_hash(screen.shown.at(4)));
  for (const FrameNumber number : {5, 6})
    EXPECT_EQ(media::pixel_hash(screen.shown.at(number)), media::pixel_hash(dimmed));
  EXPECT_THAT(decoder.told, ElementsAre(false, false, true, true));
}

// It takes what an RTP output would send.
struct StockPlayer : Screen {
  StockPlayer() : Screen({.takes = Takes::kBitstream, .regular_keys = true}) {}
  std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture*,
                                  const Receipt&) override {
    got.push_back(frame.bytes);
    return kShown;
  }

  std::vector<Bytes> got;
};

TEST(View, ACornersVideoThatCannotBeLabelledIsNeverShown) {
  StockPlayer player;
  ViewCounters counters;
  {
    View view(player, counters, [] {});
    view.annotate({.caption = "CAR 1: AT THE CORNER", .corner = media::CornerPlan{}});
    ReceivedFrame key = frame(1, {}, 1h, Codec::kH264);
    key.bytes = media::lost_view_frame(Codec::kH264, false);
    view.offer(key);
  }
  EXPECT_THAT(player.got, testing::IsEmpty());
}

TEST(View, VideoThatIsPassedThroughToABarePlayerIsWithheldWhileItIsNotTheRoadAhead) {
  struct Player : Screen {
    Player() : Screen({.takes = Takes::kBitstream, .bare = true}) {}
    std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture*,
                                    const Receipt&) override {
      shown.push_back(frame.number);
      return kShown;
    }
    std::vector<FrameNumber> shown;
  };
  for (const Vantage& vantage : {Vantage{.aside = Aside::kRoadside}, Vantage{.aside = Aside::kCar},
                                 Vantage{car::Whereabouts{9, car::Whereabouts::Turn::kLeft}}}) {
    Player player;
    ViewCounters counters;
    int keys_wanted = 0;
    {
      View view(player, counters, [&] { ++keys_wanted; });
      view.offer(frame(1, {}, 1h, Codec::kH264));
      view.annotate(notes_for(CarId{7}, vantage, SenderTrouble::kNone));
      view.offer(frame(2, {}, 2h, Codec::kH264));
      view.offer(frame(3, 2, 3h, Codec::kH264));
      view.annotate(notes_for(CarId{7}, {car::Whereabouts{9}}, SenderTrouble::kNone));
      view.offer(frame(4, 3, 4h, Codec::kH264));  // The player lacks its reference.
      view.offer(frame(5, {}, 5h, Codec::kH264));
    }
    EXPECT_THAT(player.shown, ElementsAre(1, 5));
    EXPECT_EQ(keys_wanted, 1);
  }
}

// Six frames of the road, of which the fourth is late and the last two are reduced. Says how often the sender
// was asked for a key frame.
int show_tiles(Screen& screen, bool with_pieces) {
  const media::PictureFormat format{{640, 368}};
  media::Road road(format);
  const auto encoder = media::TileEncoder::create({.format = format}).value();
  ViewCounters counters;
  int asked = 0;
  std::optional<View> view(std::in_place, screen, counters, [&] { ++asked; });
  for (FrameNumber n = 0; n < 6; ++n) {
    ReferenceState receivers{.key_wanted = n == 0, .newest = n - 1, .decoded = 1};
    if (n >= 4) receivers = {false, n - 1, 1, kSmallestFrameBytes, true, Narrowing::kLoss};
    ReceivedFrame whole{.codec = Codec::kTiles, .number = n, .deadline = system_now() + (n == 3 ? -1h : 1h)};
    uint8_t index = 0;
    const auto take = [&](const SourceFrame& piece) {
      whole.reference = piece.reference;
      whole.coverage = piece.coverage;
      ByteWriter(whole.bytes).put_bytes(piece.bytes);
      if (with_pieces && index++ % 2 == 1)
        view->offer(ReceivedPiece{{}, {}, whole.codec, n, piece.reference, index, piece.bytes});
    };
    EXPECT_TRUE(encoder->encode(*road.read().value(), {Instant{n * 33ms}, receivers}, take));
    view->offer(std::move(whole));
  }
  view.reset();
  return asked;
}

TEST(View, PiecesThatComeEarlyChangeNoPixelAndAReducedFrameSaysSo) {
  KeepingScreen early(Screen::Takes::kPictures);
  KeepingScreen whole(Screen::Takes::kPictures);
  EXPECT_EQ(show_tiles(early, true), 0);
  EXPECT_EQ(show_tiles(whole, false), 0);
  ASSERT_EQ(whole.shown.size(), 5U);
  for (const auto& [number, picture] : whole.shown) {
    EXPECT_EQ(media::pixel_hash(early.shown.at(number)), media::pixel_hash(picture));
    EXPECT_EQ(picture.row(0, 0)[picture.width() - 1] == media::kSlate.y, number >= 4);
  }
}

TEST(View, ADecoderBeyondTheScreenGetsPlainVp8AndItsKeyFramesAreMadeHere) {
  KeepingScreen pictures(Screen::Takes::kPictures);
  KeepingScreen player(Screen::Takes::kBitstream);
  show_tiles(pictures, true);
  EXPECT_EQ(show_tiles(player, true), 0);
  EXPECT_THAT(player.shown, ElementsAre(Key(0), Key(1), Key(4), Key(5)));
  // The encoder may make one more, when it goes down to one thread on a busy machine.
  EXPECT_TRUE(player.keys.contains(0) && !player.keys.contains(1) && player.keys.contains(4));
  for (const auto& [number, picture] : player.shown)
    EXPECT_GT(media::psnr_db(picture, pictures.shown.at(number)), 36) << number;
}

TEST(View, AScreensDecoderGetsAKeyFrameWhenOurEncoderComesBackAfterAnother) {
  const media::PictureFormat format{{320, 176}};
  media::Road road(format);
  KeepingScreen player(Screen::Takes::kBitstream);
  player.fails_at = 99;
  ViewCounters counters;
  {
    View view(player, counters, [] {});
    for (FrameNumber n = 0; n < 3; ++n) {
      ReceivedFrame key = frame(n, {}, 1h + 1s * n, n == 1 ? Codec::kVp8 : Codec::kTiles);
      key.stream = StreamId{n};
      key.bytes = n == 1 ? media::lost_view_frame(Codec::kVp8, false) : Bytes{};
      const auto take = [&](const SourceFrame& piece) { ByteWriter(key.bytes).put_bytes(piece.bytes); };
      if (n != 1)
        media::TileEncoder::create({.format = format})
            .value()
            ->encode(*road.read().value(), {}, take)
            .value();
      view.offer(key);
    }
  }
  EXPECT_THAT(player.keys, ElementsAre(0, 1, 2));
}

TEST(View, APictureThatTheReaderFinishedLateCountsAsMissed) {
  struct Pipe : NotingScreen {
    std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture*,
                                    const Receipt& later) override {
      later(kShown, frame.deadline + 1us);
      return std::nullopt;
    }
  } pipe;
  ViewCounters counters;
  const auto outcomes = std::make_shared<Outcomes>();
  {
    View view(pipe, counters, [] {});
    view.offer(frame(1, {}, 1h), std::make_shared<FrameAccount>(frame(1, {}, 1h), outcomes));
  }
  EXPECT_EQ(counters.shown, 0U);
  EXPECT_EQ(counters.late, 1U);
  EXPECT_FALSE(outcomes->take().at(0).shown);
}

TEST(View, OnlyWhatTheReaderTookCountsAsShown) {
  struct Pipe : NotingScreen {
    std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture*,
                                    const Receipt& later) override {
      later(frame.number == 2 ? kShown : ViewTrouble::kSlowPlayer, system_now());
      return std::nullopt;
    }
  } pipe;
  ViewCounters counters;
  const auto outcomes = std::make_shared<Outcomes>();
  {
    View view(pipe, counters, [] {});
    for (FrameNumber n = 1; n <= 3; ++n)
      view.offer(frame(n, {}, 1h), std::make_shared<FrameAccount>(frame(n, {}, 1h), outcomes));
  }
  EXPECT_EQ(counters.shown, 1U);
  EXPECT_EQ(counters.untaken, 2U);
  const std::vector<FrameOutcome> told = outcomes->take();
  EXPECT_EQ(told.size(), 3U);
  for (const FrameOutcome& outcome : told) EXPECT_EQ(outcome.shown, outcome.number == 2);
}

TEST(View, ARegularKeyFrameFollowsItsPictureAndIsNotShown) {
  struct Player : KeepingScreen {
    Player() : KeepingScreen(Takes::kBitstream, true) { fails_at = 99; }
    std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture* picture,
                                    const Receipt& later) override {
      given += frame.reference ? '.' : 'K';
      if (frame.number == 0) std::this_thread::sleep_for(kRegularKeyGap / 2 + 1ms);
      return KeepingScreen::show(frame, picture, later);
    }
    void skip(const ReceivedFrame& frame) override { given += frame.reference ? '?' : 'k'; }
    std::string given;
  } player;
  show_tiles(player, false);
  EXPECT_THAT(player.given, testing::StartsWith("K.k."));
  EXPECT_EQ(player.shown.size(), 5U);
}

TEST(ViewHealth, NamesARadioThatHoldsVideoBackThoughSomeFramesAreShown) {
  for (const Duration beacon : {1us, 102'400us, 307'200us}) {
    car::Troubles::Watched link;
    Instant arrived{};
    for (Instant capture{1h}; capture < Instant{1h + 3s}; capture += 33ms) {
      arrived = capture + beacon - capture.time_since_epoch() % beacon;
      link.note_offset(arrived - capture, arrived);
    }
    EXPECT_EQ(diagnose_view({.shown = arrived}, link, arrived),
              beacon > 1us ? ViewTrouble::kHeld : ViewTrouble::kNone);
    EXPECT_EQ(diagnose_view({.shown = arrived + 1s}, link, arrived + 1s), ViewTrouble::kNone);
  }
}

TEST(UnverifiedLabel, EndsAtAFixedTimeAfterTheLastMarkedFrame) {
  UnverifiedLabel label;
  std::string warned;
  for (Instant at; const char frame : std::string_view(".S..S.....S")) {
    label.note_frame(frame == 'S', at += 60ms);
    warned += label.stands ? 'W' : '.';
  }
  EXPECT_EQ(warned, ".WWWWWWW..W");
}

TEST(Notes, SayThatACameraWhichWasAskedForByNumberIsNotTheRoadAhead) {
  const auto warning = [](const Pose& camera, const Pose& own) {
    return notes_for(CarId{7}, {.aside = aside_of(camera, own)}, SenderTrouble::kNone).warning;
  };
  EXPECT_EQ(warning({.heading = 0, .roadside = true}, {}), "NOT THE ROAD AHEAD: ROADSIDE CAMERA 7");
  EXPECT_EQ(warning({.heading = 90}, {.heading = 0}), "NOT THE ROAD AHEAD: CAR 7");
  EXPECT_EQ(warning({.heading = 350}, {.heading = 10}), "");
  EXPECT_EQ(warning({.heading = 90}, {}), "");
}

TEST(Notes, NameTheCarAheadAndWhatADriverMustKnow) {
  EXPECT_EQ(notes_for(CarId{17}, {}, SenderTrouble::kNone), Notes{});
  EXPECT_EQ(notes_for(CarId{17}, {car::Whereabouts{41.6}}, SenderTrouble::kNone).caption,
            "CAR 17, 42 m AHEAD");
  EXPECT_EQ(
      notes_for(CarId{17}, {car::Whereabouts{9, car::Whereabouts::Turn::kLeft}}, SenderTrouble::kYielding)
          .warning,
      "THIS CAR HAS TURNED LEFT. CHANNEL FULL: THIS VIEW IS ABOUT TO END");
  EXPECT_EQ(
      notes_for(CarId{17}, {car::Whereabouts{9, car::Whereabouts::Turn::kRight}}, SenderTrouble::kRadio, true)
          .warning,
      "UNVERIFIED: CAMERA MAY BE FROZEN. THIS CAR HAS TURNED RIGHT");
  EXPECT_EQ(notes_for(CarId{17}, {}, SenderTrouble::kChannelFull), (Notes{.lost_reason = "CHANNEL FULL"}));
  EXPECT_THAT(notes_for(CarId{17}, {}, SenderTrouble::kYielding).warning, testing::HasSubstr("ABOUT TO END"));
}

TEST(View, IsLostAsSoonAsItsWatchIsEnded) {
  NotingScreen screen;
  ViewCounters counters;
  View view(screen, counters, [] {});
  view.offer(frame(1, {}, 1h));
  while (view.lost() && !screen.blanked) std::this_thread::yield();
  screen.stuck = true;
  view.offer(frame(2, {}, 2h));
  view.end_watch();
  EXPECT_TRUE(view.lost());
  screen.stuck = false;
  screen.stuck.notify_all();
}

std::vector<absl::Time> dates_of_lines(const ScratchFolder& folder) {
  std::vector<absl::Time> dates;
  EXPECT_TRUE(read_lines(folder.path(), [&](const RecordLine& line) {
    if (line.at) dates.push_back(*line.at);
  }));
  return dates;
}

TEST(View, ALossIsDatedWhenTheDisplayBlankedAndNotWhenTheCarWoke) {
  struct StallingScreen : NotingScreen {
    void skip(const ReceivedFrame&) override { std::this_thread::sleep_for(400ms); }
  } screen;
  const ScratchFolder folder;
  {
    DriverRecord record(folder.path(), 0);
    screen.witness = std::make_shared<Witness>(record, "ahead");
    ViewCounters counters;
    View view(screen, counters, [] {});
    view.offer(frame(1, {}, 1h));
    view.offer(frame(2, {}, -1us));
    screen.blanked.wait(false);
  }
  const std::vector<absl::Time> dates = dates_of_lines(folder);
  EXPECT_LT(dates.at(1) - dates.at(0), absl::Milliseconds(300));
}

TEST(View, AReceiptThatIsReadAfterTheBlankDoesNotProlongTheVideo) {
  struct AnsweringScreen : NotingScreen {
    std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture*,
                                    const Receipt& receipt) override {
      receipts.at(frame.number) = std::bind_front(receipt, kShown, system_now());
      ++given;
      return std::nullopt;
    }
    std::array<std::function<void()>, 2> receipts;
    std::atomic<int> given = 0;
  } screen;
  const ScratchFolder folder;
  {
    DriverRecord record(folder.path(), 0);
    screen.witness = std::make_shared<Witness>(record, "ahead");
    ViewCounters counters;
    View view(screen, counters, [] {});
    for (const FrameNumber number : {0, 1}) view.offer(frame(number, {}, 1h));
    while (screen.given < 2) std::this_thread::yield();
    screen.receipts[0]();
    screen.blanked.wait(false);
    std::this_thread::sleep_for(400ms);
    screen.receipts[1]();
  }
  const std::vector<absl::Time> dates = dates_of_lines(folder);
  EXPECT_LT(dates.at(3) - dates.at(2), absl::Milliseconds(300));
}

TEST(View, TheRecordHasNoWarningThatAPlayerCouldNotGet) {
  const auto record_with = [](const char* caption) {
    const ScratchFolder folder;
    const auto player = UdpSocket::open({.bind = parse_address("127.0.0.1:0").value()}).value();
    {
      const auto screen =
          open_rtp_output({.rtp = player->local_address(), .codec = Codec::kVp8}, folder.path()).value();
      DriverRecord record(folder.path(), 0);
      screen->witness = std::make_shared<Witness>(record, "ahead");
      ViewCounters counters;
      View view(*screen, counters, [] {});
      view.annotate({.caption = caption, .warning = "CHANNEL FULL"});
      ReceivedFrame sent = frame(1, {}, 1h, Codec::kVp8);
      sent.bytes = media::PlainVp8Encoder().encode(media::Picture({640, 360}), true).value().bytes;
      view.offer(sent);
    }
    std::string lines;
    for (const auto& file : std::filesystem::directory_iterator(folder.path() / kRecordFolder))
      lines += read_file(file.path()).value();
    return lines;
  };
  using ::testing::HasSubstr;
  EXPECT_THAT(record_with("CAR 1"), HasSubstr("CHANNEL FULL"));  // The car draws both.
  EXPECT_THAT(record_with(""), AllOf(HasSubstr("whole"), Not(HasSubstr("CHANNEL FULL"))));
}

TEST(View, PlainVp8IsEncodedAgainForAPlayerOnlyToGiveItACaption) {
  struct Player : Screen {
    Player() : Screen({Takes::kBitstream}) {}
    bool decode(const ReceivedFrame& frame) override { return !(got = frame.bytes).empty(); }
    Bytes got;
  };
  ReceivedFrame sent = frame(1, {}, 1h, Codec::kVp8);
  sent.bytes = media::PlainVp8Encoder().encode(media::Picture({640, 360}), true).value().bytes;
  const auto played_with = [&](const char* caption) {
    Player player;
    ViewCounters counters;
    {
      View view(player, counters, [] {});
      view.annotate({.caption = caption});
      view.offer(sent);
    }
    return player.got;
  };
  const auto brightest = [](const Bytes& bytes) {
    media::Vp8Decoder decoder;
    return std::ranges::max(decoder.decode(bytes).value()->bytes().first(640 * 360));
  };
  EXPECT_EQ(played_with(""), sent.bytes);
  EXPECT_GT(brightest(played_with("CAR 1, 25 m AHEAD")), brightest(sent.bytes) + 60);
}

}  // namespace
}  // namespace sidelink::node
