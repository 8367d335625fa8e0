// Trials of prediction, in plain loops.
#pragma once
#include <cmath>
#include "media/blocks/canvas.h"
namespace sidelink::media::blocks {
inline void vary(const Canvas& canvas, const Basis& basis, Place place, const Surroundings& around, const Macroblock& block, Pixels& px) {
  const int tool = K(TOOL,0);
  const Kernels& k = canvas.kernels();
  const int v = K(ALWAYS,0) ? 1 : block.variant;
  if (!v || !tool) return;
  Pixels o;
  if (tool == 1) {  // the neighbours' errors under this motion
    const Borders b = canvas.borders(place);
    float ea[18]{}, el[18]{};
    Motion m = block.motion;
    if (place.row > 0) { basis.image.move_brightness(k, place, motion_of(m.x, m.y - 4), block.smooth, o); for (int i = 0; i < 16; ++i) ea[i+1] = b.above[i] - o[i]; }
    if (place.column > 0) { basis.image.move_brightness(k, place, motion_of(m.x - 4, m.y), block.smooth, o); for (int i = 0; i < 16; ++i) el[i+1] = b.left[i] - o[16*i]; }
    ea[0]=ea[1]; ea[17]=ea[16]; el[0]=el[1]; el[17]=el[16];
    float w[16]; for (int i = 0; i < 16; ++i) w[i] = K(W0,0.7) * std::pow(K(WD,0.8), i);
    for (int y = 0; y < 16; ++y) for (int x = 0; x < 16; ++x) {
      float a = (ea[x]+2*ea[x+1]+ea[x+2])/4, l = (el[y]+2*el[y+1]+el[y+2])/4;
      px[16*y+x] += std::lround(a*w[y]*(1-w[x]/2) + l*w[x]*(1-w[y]/2));
    }
  } else if (tool == 2) {  // overlapped
    float w[16]; for (int i = 0; i < 16; ++i) w[i] = K(W0,0.45) * std::pow(K(WD,0.8), i);
    if (place.row > 0 && !is_intra(around.above.mode)) { basis.image.move_brightness(k, place, around.above.motion, around.above.smooth, o); for (int i = 0; i < 256; ++i) px[i] += std::lround(w[i/16]*(o[i]-px[i])); }
    if (place.column > 0 && !is_intra(around.left.mode)) { basis.image.move_brightness(k, place, around.left.motion, around.left.smooth, o); for (int i = 0; i < 256; ++i) px[i] += std::lround(w[i%16]*(o[i]-px[i])); }
  } else if (tool == 3) {  // two motions
    Motion m = v == 1 ? around.left.motion : v == 2 ? around.above.motion : around.candidates.motions[0];
    basis.image.move_brightness(k, place, m, block.smooth, o);
    for (int i = 0; i < 256; ++i) px[i] = (px[i] + o[i] + (i&1)) >> 1;
  } else if (tool == 4) {  // with intra
    k.extend_brightness(canvas.borders(place), Mode(1 + v), o.data());
    for (int i = 0; i < 256; ++i) px[i] += std::lround(K(W0,0.4)*(o[i]-px[i]));
  } else if (tool == 5) {  // halves
    Motion m = v == 1 ? around.left.motion : around.above.motion;
    basis.image.move_brightness(k, place, m, block.smooth, o);
    for (int i = 0; i < 256; ++i) px[i] += std::lround(std::clamp((10.5 - (v == 1 ? i%16 : i/16))/6, 0., 1.)*(o[i]-px[i]));
  } else if (tool == 6) {  // much smoother
    o = px;
    auto at = [&](int x, int y) { return o[16*std::clamp(y,0,15)+std::clamp(x,0,15)]; };
    for (int y = 0; y < 16; ++y) for (int x = 0; x < 16; ++x) { int s = 0; 
      if (v == 1) { for (int d : {-2,-1,0,1,2}) s += at(x+d,y); px[16*y+x] = (s+2)/5; }
      else { for (int d : {-1,0,1}) for (int e : {-1,0,1}) s += at(x+d,y+e); px[16*y+x] = (s+4)/9; } }
  } else if (tool == 7) {  // zoom, by quarters
    const int zx = v == 1 || v == 2 ? 2 : v == 3 ? 4 : 1, zy = v == 2 ? 0 : zx;
    for (int q = 0; q < 4; ++q) {
      basis.image.move_brightness(k, place, motion_of(block.motion.x + (q%2 ? -zx : zx), block.motion.y + (q/2 ? -zy : zy)), block.smooth, o);
      for (int i = 0; i < 64; ++i) { int at = first_sample_of(q) + i/8*16 + i%8; px[at] = o[at]; }
    }
  }
}
// Along a direction. 0 to 16 come from the left, and 16 to 32 from above.
inline void slant(const Canvas& canvas, Place place, int angle, Pixels& px) {
  static constexpr int kSlopes[9]{0, 3, 6, 10, 14, 18, 23, 28, 32};
  const Borders b = canvas.borders(place);
  int line[2][64];
  const bool vert = angle >= 16;
  const int t = vert ? angle - 24 : 8 - angle;
  const int slope = t < 0 ? -kSlopes[-t] : kSlopes[t];
  const uint8_t* first = canvas.corner_of(place).brightness; const ptrdiff_t stride = canvas.corner_of(place).stride;
  int A[34], L[34];
  for (int i = 0; i < 33; ++i) { A[i+1] = i >= 16 && place.row > 0 && place.column + 1 < canvas.grid().columns() ? first[std::min(i,31) - stride] : b.above[std::min(i,15)]; L[i+1] = b.left[std::min(i,15)]; }
  A[0] = L[0] = (A[1]+L[1]+1)/2;
  int* M = vert ? A : L; int* S = vert ? L : A; int* r = line[0] + 20; int* f = line[1] + 20;
  for (int i = 0; i < 34; ++i) r[i] = M[i];
  r[34] = r[33];
  for (int i = 1; i <= 18; ++i) r[-i] = slope < 0 ? S[std::min(16, (i*32 - slope/2) / -slope)] : r[0];
  for (int i = -17; i < 34; ++i) f[i] = K(SF,1) ? (r[i-1]+2*r[i]+r[i+1]+2)/4 : r[i];
  for (int y = 0; y < 16; ++y) for (int x = 0; x < 16; ++x) {
    const int p = (y+1)*slope, i = x + 1 + (p >> 5), fr = p & 31;
    int val = (f[i]*(32-fr) + f[i+1]*fr + 16) >> 5;
    if (slope > 0 && K(SP,0)) { int j = y + 1 + ((x+1)*32 + slope/2)/slope; if (j <= (vert ? 16 : 32)) val += (S[j]-val) * (32 >> (x/2)) / 64; }
    px[vert ? 16*y+x : 16*x+y] = val;
  }
}
// Each intra prediction is drawn to its borders.
inline void pull(const Canvas& canvas, Place place, Mode mode, Pixels& px) {
  if (!K(PULL,0)) return;
  const Borders b = canvas.borders(place);
  const int c = (b.above[0]+b.left[0]+1)/2;
  float w[16]; for (int i = 0; i < 16; ++i) w[i] = K(P0,0.5) * std::pow(K(PD,0.7), i);
  for (int y = 0; y < 16; ++y) for (int x = 0; x < 16; ++x) { auto& p = px[16*y+x];
    p += std::lround(mode == Mode::kVertical ? w[x]*(b.left[y]-c) : mode == Mode::kHorizontal ? w[y]*(b.above[x]-c) : w[x]*(b.left[y]-p) + w[y]*(b.above[x]-p)); }
}
inline void predict(const Canvas& canvas, const Basis& basis, Place place, const Surroundings& around, const Borders& borders, const Macroblock& block, Pixels& px) {
  if (is_intra(block.mode)) {
    if (block.variant) return slant(canvas, place, (block.variant - 1) * (32 >> int(K(ABITS,5))), px);
    canvas.kernels().extend_brightness(borders, block.mode, px.data());
    return pull(canvas, place, block.mode, px);
  }
  basis.image.move_brightness(canvas.kernels(), place, block.motion, block.smooth, px);
  vary(canvas, basis, place, around, block, px);
}
}
