// Sidelink for a car's own software, in C: see who offers video, watch them, and stream this car's camera,
// with sidelink's codec or the car's own. Build with `pkg-config --cflags --libs sidelink`.
//
// A vehicle runs on threads of its own. It may be called from any thread but its viewers' callbacks. A call
// that returns false or NULL has failed, and sidelink_error() says why. Times are nanoseconds of
// CLOCK_MONOTONIC.
#pragma once

// NOLINTBEGIN(modernize-use-using): this header is C.
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct SidelinkVehicle SidelinkVehicle;

// The cause of this thread's last failure. It is valid until the next.
const char* sidelink_error(void);
int64_t sidelink_now_ns(void);

// Takes the same file as `sidelink car`.
SidelinkVehicle* sidelink_open(const char* config_path);
// Makes the closing reports first, which takes up to 1.5 s. A disk or a camera that has hung is left behind
// after 3 s, and keeps the `data` folder locked until it returns. No callback follows. NULL is allowed.
void sidelink_close(SidelinkVehicle* vehicle);
// Reads the city file, the list of credentials and the key file again. If that fails, the old ones stay in
// use.
bool sidelink_reload(SidelinkVehicle* vehicle);

typedef struct SidelinkLocation {
  double latitude;  // degrees
  double longitude;
  double heading;  // degrees clockwise from north. NAN: it is not known
  double speed;    // metres a second. Negative: work it out from earlier fixes
  int64_t fix_ns;  // when the car was there
} SidelinkLocation;

// Give each fix as it comes. It goes into this car's offer for 2.5 s, and picks the nearest relay until
// sidelink_set_site() names one.
bool sidelink_set_location(SidelinkVehicle* vehicle, const SidelinkLocation* location);
// The same with the fix's standard error in metres, which is otherwise judged from how the fixes scatter.
bool sidelink_set_fix(SidelinkVehicle* vehicle, const SidelinkLocation* location, double accuracy);
// The same with the fix's time as the GNSS receiver gave it, in nanoseconds since 1970 or since any other
// midnight UTC. Prefer this call: without that time, a fix that repeats the last is ignored, since its source
// may have hung. `accuracy` is NAN if it is not known.
bool sidelink_set_timed_fix(SidelinkVehicle* vehicle, const SidelinkLocation* location, double accuracy,
                            int64_t gnss_ns);
// The same with its altitude in metres above the sea, by which sidelink_watch_corner() tells a cross street
// from a bridge.
bool sidelink_set_full_fix(SidelinkVehicle* vehicle, const SidelinkLocation* location, double accuracy,
                           int64_t gnss_ns, double altitude);
bool sidelink_set_site(SidelinkVehicle* vehicle, uint16_t site);
// Names the modem's serving cell, such as "310-260-1234", in up to 64 bytes. Cars in one cell must spell it
// alike. With "", as at first, the car goes by its position.
bool sidelink_set_cell(SidelinkVehicle* vehicle, const char* name);
// While the modem has no service, the car sends nothing over cellular. What a relay sends to it is still
// billed.
bool sidelink_set_service(SidelinkVehicle* vehicle, bool available);
// The share of time, from 0 to 1, for which the radio sensed its channel busy or was sending. It rations the
// direct resend. Give it at least once a second, unless the radio's driver has a survey for nl80211.
bool sidelink_set_channel_busy(SidelinkVehicle* vehicle, double share);

// ---- Streaming. One source streams at a time: the config file's, your pictures, or your encoder's frames.
// If the config file has `capture_delay_ms`, the sensor took each picture that long before its `capture_ns`.

typedef enum SidelinkCodec {
  SIDELINK_CODEC_GENERATED,  // noise for load tests, which cannot be watched or sent through the library
  SIDELINK_CODEC_VP8,
  SIDELINK_CODEC_H264,            // Annex B in a fixed chain, with the SPS and PPS in every key frame
  SIDELINK_CODEC_H264_LONG_TERM,  // the same with long-term references, so a decoder sees gaps in frame_num
  SIDELINK_CODEC_H265,
  SIDELINK_CODEC_VP9,
  SIDELINK_CODEC_AV1,
  SIDELINK_CODEC_OTHER
} SidelinkCodec;

// An uncompressed picture: planes of Y, U and V with no padding (I420). Each side is even, from 16 to 4096.
typedef struct SidelinkImage {
  int width;
  int height;
  const uint8_t* i420;
  size_t size;
} SidelinkImage;

typedef enum SidelinkPixelFormat {
  SIDELINK_I420,  // three planes: Y, and U and V at half the width and height
  SIDELINK_NV12,  // two: Y, and those U and V by turns
  SIDELINK_YUYV   // one, with Y, U, Y and V for each two pixels
} SidelinkPixelFormat;

typedef enum SidelinkMatrix { SIDELINK_BT601, SIDELINK_BT709, SIDELINK_BT2020 } SidelinkMatrix;

typedef struct SidelinkPlane {
  const uint8_t* bytes;
  size_t size;  // how many may be read. The last row needs no padding
  int stride;   // bytes from one row to the next, up to 65,536
} SidelinkPlane;

// A picture as a camera gives it, with square pixels. Each side is even, from 16 to 4096.
typedef struct SidelinkPicture {
  SidelinkPixelFormat format;
  int width;
  int height;
  SidelinkPlane planes[3];  // those that the format lacks are ignored
  SidelinkMatrix matrix;
  bool full_range;  // Y runs from 0 to 255, and not from 16 to 235
} SidelinkPicture;

typedef enum SidelinkNarrowing {
  SIDELINK_NARROWING_NONE,
  SIDELINK_NARROWING_LOSS,  // a receiver's radio is losing many packets
  SIDELINK_NARROWING_SLOW_RADIO,
  SIDELINK_NARROWING_SHARED_CHANNEL,
  SIDELINK_NARROWING_SLOW_COMPUTER,
  SIDELINK_NARROWING_HARD_PICTURE,
  SIDELINK_NARROWING_HALF_RATE  // a full channel, so every second picture is skipped too
} SidelinkNarrowing;

// The part of the picture that a frame shows at full resolution. A frame that must be small has that only in
// a band around the horizon, and shows the rest with less detail. It is whole if the window is as large as
// the picture. For a whole frame, all the numbers may be 0.
typedef struct SidelinkCoverage {
  int picture_width;
  int picture_height;
  int x;  // of the window's top left corner
  int y;
  int width;
  int height;
  SidelinkNarrowing cause;
} SidelinkCoverage;

// The point at which the road vanishes, as shares of the picture from its top left corner.
typedef struct SidelinkHorizon {
  double x;
  double y;
} SidelinkHorizon;

// The band of reduced frames lies around this row. With NULL, sidelink learns it from the pictures.
bool sidelink_set_horizon(SidelinkVehicle* vehicle, const SidelinkHorizon* horizon);
// What the last frame sent covers. It fails while nobody watches.
bool sidelink_sent_coverage(SidelinkVehicle* vehicle, SidelinkCoverage* coverage);

// Proves a picture live by the count of exposures that the sensor itself wrote into it, which wraps after 8
// to 32 `bits`. Never give a count of your own or a driver's: those go on over a frozen picture. Call it
// before you send the picture with that capture time, or ask for advice on it. A picture whose count is not
// beyond all before it is withheld, so call sidelink_stop_streaming() when you reset the sensor. Without a
// count, your pictures are judged by their pixels, and your encoder's frames are withheld while the car
// moves, and are otherwise marked as unverified.
bool sidelink_set_sensor_count(SidelinkVehicle* vehicle, int64_t capture_ns, uint32_t count, int bits);

enum { SIDELINK_OWN_BYTES_MAX = 128 };
// Sends those bytes with one frame, for sidelink_frame_scene(). Call it before you send the picture or the
// frame with that capture time.
bool sidelink_set_frame_bytes(SidelinkVehicle* vehicle, int64_t capture_ns, const uint8_t* bytes,
                              size_t size);

// Streams the config file's source. One that has neither opened nor failed in 10 s goes on being tried.
bool sidelink_start_streaming(SidelinkVehicle* vehicle);
// Or encodes your picture, on this thread, and streams it. The first call starts the stream.
bool sidelink_send_image(SidelinkVehicle* vehicle, const SidelinkImage* image, int64_t capture_ns);
// The same for a picture in a camera's own layout. One that is laid out as a SidelinkImage, in BT.601 with
// limited range, is not copied.
bool sidelink_send_picture(SidelinkVehicle* vehicle, const SidelinkPicture* picture, int64_t capture_ns);
// The config's `capture_delay_ms`, which is taken off every `capture_ns`. It is 0 for NULL.
int64_t sidelink_capture_delay_ns(const SidelinkVehicle* vehicle);
// Waits until at least `rows` rows of the image are in memory, counted from the top and with their colour,
// and returns how many are. To give the picture up, return fewer. It must not call the vehicle.
typedef int (*SidelinkRowWaiter)(void* user, int rows);
// As sidelink_send_image(), while the sensor is still reading the picture out: its top is on the air before
// its bottom has come. Call it as the readout begins, with the first row's capture time. It reads no row that
// the waiter has not vouched for, and may return without asking for any. The waiter is called on this thread.
bool sidelink_send_rows(SidelinkVehicle* vehicle, const SidelinkImage* image, int64_t capture_ns,
                        SidelinkRowWaiter await_rows, void* user);
// Ends any of the three.
bool sidelink_stop_streaming(SidelinkVehicle* vehicle);

// For a camera that you trigger. Ask once for each picture, and add the answer to the time of the next
// trigger and of all later ones. It is at most 0.2 ms either way, and 0 once frames need not wait for other
// streams.
bool sidelink_advise_trigger(SidelinkVehicle* vehicle, int64_t* shift_ns);

// What your encoder can do. Its usual rate and its floor are those of the config file's [video].
typedef struct SidelinkEncoder {
  SidelinkCodec codec;
  bool chained;     // each frame needs the one before it. It must be true for SIDELINK_CODEC_H264
  bool fixed_size;  // it cannot change a frame's size at once, so it cannot narrow
} SidelinkEncoder;

// References are named by their distance: 1 is the last frame sent, 2 the one before it, and 0 is none.
typedef struct SidelinkAdvice {
  bool watched;     // if not, skip this picture: nobody would get it
  bool key_wanted;  // make a frame that refers to none
  // Bit i: every receiver has decoded the frame at distance i + 1. Refer to the nearest such frame that the
  // encoder still holds, and make a key frame if it holds none. For a chained encoder it is just bit 0.
  uint64_t safe;
  size_t bytes;  // come as near to this size as you can
  bool small;    // it is under the usual size, so ask for the coverage: going over costs frames
} SidelinkAdvice;

// Or streams your encoder's frames. For every picture, watched or not, ask for advice just before encoding
// it. An encoder that is started with this call is always advised its usual size.
bool sidelink_start_encoded(SidelinkVehicle* vehicle, const SidelinkEncoder* encoder);
bool sidelink_advise(SidelinkVehicle* vehicle, int64_t capture_ns, SidelinkAdvice* advice);
// A frame has 1 to 1,000,000 bytes, which are copied. Send every frame that a later one may refer to, in
// order of capture. If it needs several frames, name the one whose decoding implies that of the rest.
bool sidelink_send_encoded(SidelinkVehicle* vehicle, const uint8_t* bytes, size_t size, int64_t capture_ns,
                           uint32_t reference_distance);
// Sends part of a frame, such as a slice, while the rest is being encoded. The last part goes to
// sidelink_send_encoded(), with the same capture time and reference, and may then be empty. A frame has at
// most 256 pieces.
bool sidelink_send_piece(SidelinkVehicle* vehicle, const uint8_t* bytes, size_t size, int64_t capture_ns,
                         uint32_t reference_distance);

// As sidelink_start_encoded(), for an encoder that can make a frame smaller. After each advice, ask for the
// coverage, mask the picture, encode it at its full size, and declare the coverage before you send the
// frame's last piece. Go over the advised size rather than blur the band, in which a far motorcycle must
// still show.
bool sidelink_start_narrowing(SidelinkVehicle* vehicle, const SidelinkEncoder* encoder);
// `share_max` is how much of the picture your encoder can show sharply in the advised bytes, or 1 if it
// cannot tell. Under 1 the band is advised, and never less. The image's pixels serve to find the horizon, and
// may be NULL if that has been set.
bool sidelink_advise_coverage(SidelinkVehicle* vehicle, const SidelinkImage* image, double share_max,
                              SidelinkCoverage* coverage);
// Takes detail from the rows above and below the window, and says on the picture that it is reduced.
// It also says that the picture is unverified, while an encoder of this process gives no sensor's count.
bool sidelink_mask(uint8_t* i420, size_t size, const SidelinkCoverage* coverage);
// It need not be the one advised. A frame that was advised to be small cannot be sent without this call.
bool sidelink_declare_coverage(SidelinkVehicle* vehicle, const SidelinkCoverage* coverage);

// ---- Watching

// A car in range that offers video. The fleet's signature vouches for its number, and its own for the rest.
typedef struct SidelinkOffer {
  uint32_t car;
  SidelinkCodec codec;
  bool full;  // it has three receivers, and would refuse a fourth
  bool has_location;
  SidelinkLocation location;  // moved on at its speed to the time of the call
} SidelinkOffer;

// Fills in up to `capacity` offers, and sets `count` to how many there are, which may be more.
bool sidelink_offers(SidelinkVehicle* vehicle, SidelinkOffer* offers, size_t capacity, size_t* count);

// A whole frame, whose reference was handed over before it. It is valid only during the callback.
typedef struct SidelinkFrame {
  SidelinkCodec codec;
  const uint8_t* bytes;
  size_t size;
  bool key;
  const SidelinkImage* image;  // if sidelink decoded it, or else NULL. With one, ignore `bytes`
  int64_t deadline_ns;         // at most 50 ms after capture. Do not put the frame on a screen after this
} SidelinkFrame;

typedef struct SidelinkFrameDetails {
  uint32_t car;  // whose camera it is
  // A reduced picture says so already.
  SidelinkCoverage coverage;
  // Words for the driver, such as that the view is about to end, or else empty. They are drawn already on
  // pictures that sidelink has decoded.
  const char* warning;
} SidelinkFrameDetails;

// Call it from the callback that was given the frame. The details are valid only during that callback.
// With a decoder of your own, call it from on_decode, and draw the warning: until a viewer has called it,
// frames that are unverified, or not of the road ahead, go to on_late.
bool sidelink_frame_details(const SidelinkFrame* frame, SidelinkFrameDetails* details);
// Call it from on_show if you do not show the frame, as when its deadline passed while you copied it. It then
// does not count as shown: in the driver's record, the status, or the timer for a lost view.
bool sidelink_drop_frame(const SidelinkFrame* frame);
// For a decoder of your own. While the view comes and goes, show the frame at half its brightness, and blank
// with sidelink_draw_lost_view(), so that the screen does not flash. Pictures that sidelink decodes need
// nothing.
bool sidelink_frame_must_dim(const SidelinkFrame* frame, bool* dim);

// The sender's [camera]. Metres are from the road under its GNSS antenna.
typedef struct SidelinkCamera {
  float focal[2];       // as shares of the picture's width and of its height
  float centre[2];      // likewise, from its top left corner
  float distortion[5];  // Brown and Conrady's k1, k2, p1, p2 and k3
  float position[3];    // metres forward, right and up
  float angles[3];      // degrees turned to the right, then up, then clockwise
  float outline[5];     // metres to the vehicle's front, back, left, right and top
} SidelinkCamera;

// What an overlay needs. It is authenticated with its frame, and is the sender's own word.
typedef struct SidelinkScene {
  int64_t capture_ns;  // on our clock. It is early by about the radio's delay, and never late
  bool has_location;
  SidelinkLocation location;  // the sender's, moved on to the capture
  double accuracy;            // its standard error in metres
  bool has_camera;
  SidelinkCamera camera;
  size_t own_size;
  uint8_t own[SIDELINK_OWN_BYTES_MAX];
} SidelinkScene;

// Call it from the callback that was given the frame.
bool sidelink_frame_scene(const SidelinkFrame* frame, SidelinkScene* scene);

// The callbacks come one at a time, on a thread that serves only this viewer, and must be quick. Any may be
// NULL. For each frame, on_decode comes if the frame is for your decoder; then the clock is read, and either
// on_show or on_late comes.
typedef struct SidelinkViewer {
  void* user;
  // Bit 1 << codec for each that your decoder takes. Sidelink decodes VP8 unless that is among them, and
  // refuses a car that sends anything else.
  uint32_t codecs;
  // Decode the frame, and show nothing yet. After a false, frames are withheld until a key frame, which is
  // asked for.
  bool (*on_decode)(void* user, const SidelinkFrame* frame);
  void (*on_show)(void* user, const SidelinkFrame* frame);
  void (*on_late)(void* user, const SidelinkFrame* frame);  // never show it, though later frames may need it
  void (*on_view_lost)(void* user);  // no fresh frame for 200 ms, or watching ended: blank the screen
  void (*on_refused)(void* user, const char* reason);
} SidelinkViewer;

// Lasts until sidelink_stop_watching(), through that car's pauses and restarts. No callback follows that
// call.
bool sidelink_watch(SidelinkVehicle* vehicle, uint32_t car, const SidelinkViewer* viewer);
bool sidelink_stop_watching(SidelinkVehicle* vehicle, uint32_t car);
// The same for the car whose track we are on, whichever that is. It is kept through bends and stops, and
// while we overtake it. Once it has turned over 45 degrees from our heading, it is kept for 8 s with a
// warning, unless its video is passed through. The view is lost between two cars, and while it is not clear.
// Both cars need current locations.
bool sidelink_watch_ahead(SidelinkVehicle* vehicle, const SidelinkViewer* viewer);
bool sidelink_stop_watching_ahead(SidelinkVehicle* vehicle);

// While it is set, as while the indicator is on, this car's views go first on a full channel.
bool sidelink_set_urgent(SidelinkVehicle* vehicle, bool urgent);
// Whose camera that view shows, and how far ahead along the road it is. With no such car, both are -1.
bool sidelink_car_ahead(SidelinkVehicle* vehicle, int64_t* car, double* metres);

// The same for the camera that sees the road which we are about to enter: a car that has turned into it or is
// on it, or a roadside camera. Its pictures come with their banner, caption and plan drawn, so video that is
// passed through is never shown. The view lasts through the bend, and changes camera with no call of
// on_view_lost.
bool sidelink_watch_corner(SidelinkVehicle* vehicle, const SidelinkViewer* viewer);
bool sidelink_stop_watching_corner(SidelinkVehicle* vehicle);

// Left and right are those of the road on which we come. What is negative is to the left.
typedef struct SidelinkCorner {
  int64_t car;  // or -1, and then only `reason` is set
  bool roadside;
  double metres;         // from us to the corner
  double metres_right;   // from the corner to the camera
  double degrees_right;  // the way that it looks
  char reason[512];
} SidelinkCorner;
bool sidelink_corner(SidelinkVehicle* vehicle, SidelinkCorner* corner);

// These two are optional, and make that view surer and earlier. Each replaces what either said before.
typedef enum SidelinkTurn {
  SIDELINK_TURN_LEFT = -1,
  SIDELINK_TURN_STRAIGHT,
  SIDELINK_TURN_RIGHT
} SidelinkTurn;
// `metres` is to the middle of the junction, or NAN if it is not known. It lasts until the turn is made or
// passed.
bool sidelink_set_turn(SidelinkVehicle* vehicle, SidelinkTurn turn, double metres);
typedef struct SidelinkPoint {
  double latitude;
  double longitude;
} SidelinkPoint;
// From 2 to 100 points in the order of driving, or 0 to say nothing.
bool sidelink_set_route(SidelinkVehicle* vehicle, const SidelinkPoint* points, size_t count);

// One of the pieces in which the sender's own encoder handed over a frame. It is valid only during the
// callback.
typedef struct SidelinkPiece {
  SidelinkCodec codec;
  const uint8_t* bytes;
  size_t size;
  uint32_t index;  // its place in the frame, from 0
  bool key;
  bool begins_frame;  // it is the first of its frame to come. Drop what you hold of any unfinished frame
} SidelinkPiece;
typedef void (*SidelinkPieceHandler)(void* user, const SidelinkPiece* piece);

enum { SIDELINK_AHEAD = -1, SIDELINK_CORNER = -2 };

// As sidelink_watch(), with a number, SIDELINK_AHEAD or SIDELINK_CORNER, for a decoder that can begin before
// a frame is whole. Each piece comes once, in any order, and on_decode follows the last. A frame may stay
// unfinished, and must then leave your decoder's references as they were. A frame of SIDELINK_CODEC_H264, or
// of sidelink's own encoder, comes as one piece.
bool sidelink_watch_pieces(SidelinkVehicle* vehicle, int64_t car, const SidelinkViewer* viewer,
                           SidelinkPieceHandler on_piece);

// A display in another process than the car's. It needs no vehicle, only the path of an output's `raw` pipe,
// and reads that output's pictures from shared memory. The viewer gets on_show, with an image, and
// on_view_lost, which comes by this process's own timer even if the car hangs. While the car cannot be
// reached, on_refused says why, and the display keeps trying.
typedef struct SidelinkDisplay SidelinkDisplay;
SidelinkDisplay* sidelink_open_display(const char* raw_path, const SidelinkViewer* viewer);
// The same for a display that draws nothing itself. While the view is lost, it gets a picture that says so
// about five times a second: the car's, with the reason, or else the library's own. Show each at once. It is
// valid only during the call.
typedef void (*SidelinkNoticeHandler)(void* user, const SidelinkImage* notice);
SidelinkDisplay* sidelink_open_display_with_notices(const char* raw_path, const SidelinkViewer* viewer,
                                                    SidelinkNoticeHandler on_notice);
// Draws the library's own notice, laid out as a SidelinkImage: for a screen of another size, or for a timer
// of yours that runs while a callback is held up. Any thread may call it.
bool sidelink_draw_lost_view(uint8_t* i420, size_t size, int width, int height);
void sidelink_close_display(SidelinkDisplay* display);  // No callback follows. NULL is allowed.

// ---- Status

enum { SIDELINK_WATCHES_MAX = 8, SIDELINK_TEXT_BYTES = 512 };

typedef enum SidelinkWatchState {
  SIDELINK_WAITING,  // for an offer from that car, or for its place on a full channel
  SIDELINK_JOINING,
  SIDELINK_WATCHING,
  SIDELINK_REFUSED
} SidelinkWatchState;

typedef struct SidelinkWatchStatus {
  uint32_t car;
  SidelinkWatchState state;
  bool view_lost;
  char reason[SIDELINK_TEXT_BYTES];  // why there is no video; empty if there is, or if that is not known
} SidelinkWatchStatus;

// The main fields of the local API's /v1/status. A trouble is empty if there is none.
typedef struct SidelinkStatus {
  uint32_t car;
  uint16_t site;
  int32_t relay;  // the site of the one in use, or -1
  bool modem_up;
  char modem_trouble[SIDELINK_TEXT_BYTES];
  char radio_trouble[SIDELINK_TEXT_BYTES];
  size_t entries_held;  // ledger entries that no relay has acknowledged yet
  bool streaming;
  size_t receivers;
  bool below_floor;  // so the stream gets no repairs
  char source_trouble[SIDELINK_TEXT_BYTES];
  int64_t ahead;  // the car that sidelink_watch_ahead() has picked, or -1
  char ahead_trouble[SIDELINK_TEXT_BYTES];
  size_t watch_count;
  SidelinkWatchStatus watches[SIDELINK_WATCHES_MAX];
} SidelinkStatus;

bool sidelink_status(SidelinkVehicle* vehicle, SidelinkStatus* status);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-use-using)
