// Charts over time, drawn by uPlot.

const HEIGHT = 170;

/** Looked up at each drawing, so that a chart follows a change to light or dark. */
export const tone = (name) => () => getComputedStyle(document.body).getPropertyValue(`--${name}`);
export const line = (label, name) => ({ label, stroke: tone(name), width: 2, points: { show: false } });

const axis = { stroke: tone("muted"), font: "11px system-ui, sans-serif", ticks: { show: false } };
const clock = (seconds) => new Date(1000 * seconds).toLocaleTimeString("en-GB");

/** Puts a chart of `series` into the element `id`. Its scale is labelled by `format`, and reaches at least `scaleMin`. */
export function timeChart(id, series, format, scaleMin) {
  const frame = document.getElementById(id);
  const chart = new uPlot(
    {
      width: 0,
      height: HEIGHT,
      legend: { show: false },
      cursor: { show: false },
      scales: { y: { range: (_, _least, most) => [0, 1.15 * Math.max(most, scaleMin)] } },
      axes: [
        { ...axis, size: 26, space: 90, incrs: [1, 2, 5, 10, 30, 60, 120, 300, 900, 3600, 21600], grid: { show: false }, values: (_, ticks) => ticks.map(clock) },
        { ...axis, size: 68, grid: { stroke: tone("line"), width: 1 }, values: (_, ticks) => ticks.map(format) },
      ],
      series: [{}, ...series],
    },
    [[], ...series.map(() => [])],
    frame,
  );
  return {
    destroy: () => chart.destroy(),
    /** `data` has the times in seconds, and then the values of each series. */
    draw(data) {
      frame.hidden = data[0].length < 2;
      if (frame.hidden) return;
      chart.setSize({ width: frame.clientWidth, height: HEIGHT });
      chart.setData(data);
    },
  };
}
