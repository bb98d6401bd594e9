// Copy rate against dirty rate, drawn by uPlot.

import { rate } from "./format.js";

const HEIGHT = 170;
const RATE_SCALE_MIN = 1e6;

const frame = document.getElementById("move-chart");
/** Looked up at each drawing, so that the chart follows a change to light or dark. */
const colour = (name) => () => getComputedStyle(frame).getPropertyValue(`--${name}`);
const axis = { stroke: colour("muted"), font: "11px system-ui, sans-serif", ticks: { show: false } };
const clock = (seconds) => new Date(1000 * seconds).toLocaleTimeString("en-GB");
const line = (label, name) => ({ label, stroke: colour(name), width: 2, points: { show: false } });

const chart = new uPlot(
  {
    width: 0,
    height: HEIGHT,
    legend: { show: false },
    cursor: { show: false },
    scales: { y: { range: (_, _least, most) => [0, 1.15 * Math.max(most, RATE_SCALE_MIN)] } },
    axes: [
      { ...axis, size: 26, space: 90, incrs: [1, 2, 5, 10, 30, 60, 120, 300, 900, 3600, 21600], grid: { show: false }, values: (_, ticks) => ticks.map(clock) },
      { ...axis, size: 68, grid: { stroke: colour("line"), width: 1 }, values: (_, ticks) => ticks.map(rate) },
    ],
    series: [{}, line("Copy", "accent"), line("Dirty", "dirty")],
  },
  [[], [], []],
  frame,
);

export function drawRates(samples) {
  frame.hidden = samples.length < 2;
  if (frame.hidden) return;
  chart.setSize({ width: frame.clientWidth, height: HEIGHT });
  chart.setData([0, 1, 2].map((series) => samples.map((sample) => sample[series])));
}
