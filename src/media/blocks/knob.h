// Switches for trials, read from the environment.
#pragma once
#include <cstdlib>
inline double knob_value(const char* name, double usual) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::atof(value) : usual;
}
#ifdef STATS
#define STAT(x) x
#else
#define STAT(x)
#endif
#ifdef NO_KNOBS
#define K(name, usual) (static_cast<float>(usual))
#else
template <int N> struct KnobName { char text[N]; constexpr KnobName(const char (&s)[N]) { for (int i = 0; i < N; ++i) text[i] = s[i]; } };
template <KnobName name, int thousandths> inline const float kKnob = knob_value(name.text, thousandths / 1000.0);
#define K(name, usual) (kKnob<#name, static_cast<int>((usual) * 1000 + ((usual) < 0 ? -0.5 : 0.5))>)
#endif
