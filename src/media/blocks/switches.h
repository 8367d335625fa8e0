#pragma once
#include <cstdlib>
#include <algorithm>
template<size_t N> struct KName{char s[N]; constexpr KName(const char(&a)[N]){std::copy_n(a,N,s);}};
template<KName n,double d> struct Knob{ static inline const float v = getenv(n.s)? (float)atof(getenv(n.s)) : (float)d; };
#define K(n,d) (Knob<#n,double(d)>::v)
extern thread_local double g_stat[64];
