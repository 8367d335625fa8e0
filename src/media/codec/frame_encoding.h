// The encoding of one frame: its tiles, two at a time if their rows have come, each paced by its rows, and
// tried again if the frame would still end over its limit or under its floor.
//
// Every tile then passes one gate. It leaves once the tiles so far have no more than their part of the
// frame's ceiling. So a frame that is too large is never finished, and has seldom begun to leave. A
// tile also waits while the rest might take the frame over its limit, so that it can still be made coarser,
// or else give way to the softest grade. A reduced frame with a firm limit lets nothing go until the rest is
// known to fit, so it is never over a limit that a true picture would keep. See journal/hard-ceiling.md.
#pragma once

#include <array>
#include <future>

#include "media/blocks/encoder.h"
#include "media/codec/frame_planner.h"
#include "media/codec/reference_store.h"
#include "media/codec/row_pace.h"
#include "media/codec/side_thread.h"
#include "media/codec/tile_encoder.h"

namespace sidelink::media {

// What is kept from frame to frame.
struct EncodingTools {
  int speed = 0;
  // For the tiles at even places, and for those at odd places, so that two threads share none.
  std::array<blocks::Encoder, 2> encoders;
  std::array<BasisMaker, 2> basis_makers;
  std::array<Picture, 2> small_sources;  // of halved tiles
  FramePlanner planner;
  std::unique_ptr<SideThread> side_thread;  // null if there is to be only one thread
  // The last frame was not finished. So the next is held whole, or the beginnings of frames could use up
  // every second.
  bool unfinished = false;
};

class FrameEncoding {
 public:
  struct Pictures {
    const Picture& source;
    const Reference* reference;  // null for a key frame
    FrameNumber age;             // of that
    Reference& draft;            // receives the frame as it will be decoded, for use as a later reference
    Readout& readout;            // of the source
  };

  FrameEncoding(EncodingTools& tools, const Pictures& pictures, const FramePlanner::Scene& scene,
                const FramePlanner::Limits& limits);
  ~FrameEncoding();

  // The size of the whole picture's sharpest key frame. It stops encoding tiles once they have `enough`.
  double sharpest_key_bytes(double enough);

  // `header` has the number, reference and capture of every piece.
  Result<EncodedFrame> send(const SourceFrame& header, const PieceSink& sink);
  size_t bytes_sent() const { return bytes_sent_; }  // also of a frame that was not finished

 private:
  struct Try {
    size_t place = 0;
    int quantiser = 0;  // the tile's own
    Bytes piece;
  };

  using LaterTry = std::shared_future<Try>;  // made by whichever thread first waits for it

  ByteRange range_for(size_t place, double spent, int quantiser) const;
  int first_quantiser(size_t place, double spent) const;
  void reconstruct_sent_tile(size_t side);
  Try compress(const TilePlan& tile, int quantiser, RowPace* pace = nullptr);
  Result<> await_rows(size_t place);
  LaterTry try_later(size_t place, double spent, double doubt);  // `spent` may prove larger by `doubt`
  Result<Try> first_try(size_t place);
  Try fit(size_t place, Try attempt);
  Coverage coverage() const;
  void hand_over(std::vector<Try> held, const SourceFrame& header, const PieceSink& sink);
  bool is_on_course(size_t place) const;
  bool may_coarsen(std::span<const Try> held) const;
  bool may_soften() const { return tools_.planner.grade() != kSoftest; }
  void soften(size_t place);
  bool may_need_squeezing(std::span<const Try> held);
  double least_bytes_from(size_t place);  // it encodes them to be sure
  void squeeze(std::span<Try> held);

  EncodingTools& tools_;
  Pictures pictures_;
  FramePlanner::Scene scene_;
  FramePlanner::Limits limits_;
  std::vector<TilePlan> tiles_;
  int planned_ = 0;             // the quantiser with which the tiles were expected to fit
  std::vector<double> course_;  // the bytes that were then expected of the tiles up to each place
  double spent_ = 0;
  size_t bytes_sent_ = 0;
  int retries_ = 0;  // only the caller's thread makes them
  // The bytes expected of the tiles whose rows have come: by the last picture, and by those rows.
  double guessed_ = 0;
  double measured_ = 0;
  // For each encoder, the tile that it has sent but has not yet filtered and copied into `pictures_.draft`.
  // That work is put off so that it does not delay the tile's packets.
  std::array<std::optional<Tile>, 2> unreconstructed_;
  std::array<Tile, 2> prepared_;  // for each encoder, the tile whose basis and small source it holds
  std::array<const blocks::Basis*, 2> bases_{};
  LaterTry aside_;  // the first encoding of the next tile, if the side thread may do that
};

}  // namespace sidelink::media
