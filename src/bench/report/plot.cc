#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "bench/report/report.h"

namespace steadydisk::bench {
namespace {

constexpr double kWidth = 900;
constexpr double kHeight = 540;
constexpr double kLeft = 50;
constexpr double kRight = kWidth - 20;
constexpr double kPanelHeight = 170;
constexpr double kWriteTop = 115;
constexpr double kReadTop = 320;
constexpr double kBottom = kReadTop + kPanelHeight;
constexpr double kCharacterWidth = 7;

struct Series {
  std::string_view label;
  std::string_view color;
  double stroke_width;
  double Distribution::*field;
};
constexpr std::array<Series, 3> kSeries = {{{"max", "#e8b45a", 1, &Distribution::maximum},
                                            {"p99", "#0060a8", 2, &Distribution::p99},
                                            {"p50", "#009e73", 1.5, &Distribution::p50}}};

class Plot {
 public:
  explicit Plot(const Report& report) : report_(report) {
    if (report.timeline.size() > 1) {
      interval_ = {report.timeline.front().time, report.timeline.back().time};
    }
    for (const TimelinePoint& point : report.timeline) {
      for (const Distribution& latencies : {point.writes, point.reads}) {
        if (latencies.count > 0) {
          lowest_exponent_ = std::min<int>(lowest_exponent_, std::floor(std::log10(latencies.p50)));
          highest_exponent_ =
              std::max<int>(highest_exponent_, std::ceil(std::log10(latencies.maximum)));
        }
      }
    }
  }

  std::string render_image() {
    svg_ = fmt::format(
        R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" viewBox="0 0 {0} {1}" )"
        R"(font-family="sans-serif" font-size="13"><rect width="100%" height="100%" fill="white"/>)",
        kWidth, kHeight);
    draw_text(kLeft, 26, "steadydisk bench " + report_.scenario,
              R"(font-size="17" font-weight="bold")");
    double legend_x = kRight - 70.0 * kSeries.size();
    for (const Series& series : kSeries) {
      draw_line(legend_x, 22, legend_x + 22, 22, series.color, R"(stroke-width="3")");
      draw_text(legend_x + 28, 26, series.label);
      legend_x += 70;
    }
    draw_rebuild_interval();
    draw_time_axis();
    draw_panel("Write latency, ms", kWriteTop, &TimelinePoint::writes);
    draw_panel("Read latency, ms", kReadTop, &TimelinePoint::reads);
    draw_events();
    return svg_ + "</svg>\n";
  }

 private:
  double get_x(Instant time) const {
    return kLeft + (kRight - kLeft) * to_seconds(time - interval_.start) / interval_.get_seconds();
  }
  double get_y(double top, double latency_ms) const {
    return top + kPanelHeight * (highest_exponent_ - std::log10(latency_ms)) /
                     (highest_exponent_ - lowest_exponent_);
  }

  void draw_text(double x, double y, std::string_view text, std::string_view attributes = "") {
    svg_ += fmt::format("<text x=\"{:.1f}\" y=\"{:.1f}\" {}>{}</text>\n", x, y, attributes,
                        absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}}));
  }
  void draw_line(double x1, double y1, double x2, double y2, std::string_view color,
                 std::string_view attributes = "") {
    svg_ += fmt::format("<path d=\"M{:.1f} {:.1f}L{:.1f} {:.1f}\" stroke=\"{}\" {}/>\n", x1, y1, x2,
                        y2, color, attributes);
  }

  void draw_rebuild_interval() {
    const PhaseSummary phase = report_.get_phase("rebuild");
    if (phase.name.empty()) {
      return;
    }
    const double left = get_x(phase.interval.start);
    svg_ += fmt::format(
        "<rect x=\"{:.1f}\" y=\"{}\" width=\"{:.1f}\" height=\"{}\" fill=\"#fbe9e7\"/>\n", left,
        kWriteTop, std::min(kRight, get_x(phase.interval.end)) - left, kBottom - kWriteTop);
  }

  void draw_time_axis() {
    const double magnitude = std::pow(10, std::floor(std::log10(interval_.get_seconds() / 2)));
    const double step = interval_.get_seconds() / magnitude < 6 ? magnitude / 2 : magnitude;
    for (int index = 0; index * step <= interval_.get_seconds(); ++index) {
      const double x = get_x(interval_.start + from_seconds(index * step));
      draw_line(x, kBottom, x, kBottom + 5, "#555");
      draw_text(x, kBottom + 19, fmt::format("{:g}", index * step), R"(text-anchor="middle")");
    }
    draw_text((kLeft + kRight) / 2, kBottom + 40, "Seconds of load", R"(text-anchor="middle")");
  }

  void draw_panel(std::string_view title, double top, Distribution TimelinePoint::*latencies) {
    draw_text(kLeft, top - 8, title, R"(font-weight="bold")");
    for (int exponent = lowest_exponent_; exponent <= highest_exponent_; ++exponent) {
      const double latency_ms = std::pow(10, exponent);
      const double y = get_y(top, latency_ms);
      draw_line(kLeft, y, kRight, y, "#bbb");
      draw_text(kLeft - 8, y + 4, fmt::format("{:g}", latency_ms), R"(text-anchor="end")");
      if (exponent < highest_exponent_) {
        const double minor_y = get_y(top, latency_ms * 3);
        draw_line(kLeft, minor_y, kRight, minor_y, "#e4e4e4");
        draw_text(kLeft - 8, minor_y + 4, fmt::format("{:g}", latency_ms * 3),
                  R"(text-anchor="end" fill="#777")");
      }
    }
    for (const Series& series : kSeries) {
      std::string path;
      bool is_connected = false;
      for (const TimelinePoint& point : report_.timeline) {
        const Distribution& distribution = point.*latencies;
        if (distribution.count > 0) {
          path += fmt::format("{}{:.1f} {:.1f}", is_connected ? 'L' : 'M', get_x(point.time),
                              get_y(top, distribution.*series.field));
        }
        is_connected = distribution.count > 0;
      }
      svg_ += fmt::format(
          "<path d=\"{}\" fill=\"none\" stroke=\"{}\" stroke-width=\"{}\" "
          "stroke-linejoin=\"round\"/>\n",
          path, series.color, series.stroke_width);
    }
  }

  // A label takes the first row with room for it. Without one, only the line is drawn.
  void draw_events() {
    std::array<double, 4> row_ends{};
    for (const Event& event : report_.events) {
      const double x = std::max(kLeft, get_x(event.time));
      if (x > kRight) {
        continue;
      }
      const double width = kCharacterWidth * event.label.size() + 8;
      const double label_x = x + width > kWidth ? x - width : x;
      auto* row = std::ranges::find_if(row_ends, [&](double end) { return end < label_x; });
      double top = kWriteTop;
      if (row != row_ends.end()) {
        *row = label_x + width;
        top = 38 + 15.0 * (row - row_ends.begin());
        draw_text(label_x + 4, top + 11, event.label);
      }
      draw_line(x, top, x, kBottom, "#555", R"(stroke-dasharray="4 3" stroke-opacity="0.6")");
    }
  }

  const Report& report_;
  Interval interval_{Instant(0s), Instant(1s)};
  int lowest_exponent_ = -1;
  int highest_exponent_ = 1;
  std::string svg_;
};

}  // namespace

std::string format_plot(const Report& report) { return Plot(report).render_image(); }

}  // namespace steadydisk::bench
