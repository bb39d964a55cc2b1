#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdlib>
// TEMP
inline double* get_knobs() {
  static double* knobs = [] {
    static double zeros[64];
    const char* path = getenv("KNOBS");
    if (!path) return zeros;
    int fd = open(path, O_RDWR | O_CREAT, 0644);
    if (ftruncate(fd, 4096)) abort();
    return (double*)mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  }();
  return knobs;
}
inline double knob(char c, double fallback = 0) { double v = ((volatile double*)get_knobs())[c - 'a']; return v != 0 ? v : fallback; }
