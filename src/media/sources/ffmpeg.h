// One run of the ffmpeg command, which reads and writes every format for us. Its libraries are GPL as Debian
// builds them, so they are not linked. No shell is involved: each argument stays text.
#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "media/picture/picture.h"

namespace sidelink::media {

class Ffmpeg {
 public:
  // Its standard input and output are "pipe:0" and "pipe:1". A stop ends any wait for its output within 50
  // ms.
  static Result<std::unique_ptr<Ffmpeg>> start(const std::vector<std::string>& arguments,
                                               std::stop_token stop = {});
  ~Ffmpeg();  // kills it if it still runs
  Ffmpeg(const Ffmpeg&) = delete;
  Ffmpeg& operator=(const Ffmpeg&) = delete;

  // Fills `out`. An error quotes what ffmpeg said, and ends the run.
  Result<> read(std::span<uint8_t> out, Duration patience);
  Result<std::string> read_line(Duration patience);
  Result<> write(ByteView bytes, Duration patience);  // may be called while another thread reads

  // Ends its input, and waits for it to exit.
  Result<> finish();

 private:
  Ffmpeg(int data, int messages) : data_(data), messages_(messages) {}
  bool readable(Duration wait) const;
  bool wait_for_exit();
  void kill();
  Error failure(std::string_view otherwise);

  std::mutex failing_;
  std::string cause_;  // of the first failure, which the other thread then meets too
  pid_t process_ = 0;
  int data_;
  int messages_;
  std::stop_token stop_;
};

// The arguments that make ffmpeg write I420 in its right shape within `most`, as YUV4MPEG2: one line for the
// stream, then a line and the pixels for each picture. `filters` come first, each with its comma.
std::vector<std::string> y4m_output(PictureSize most, std::string_view filters = "");
Result<PictureSize> parse_y4m_header(const std::string& line);

}  // namespace sidelink::media
