package main

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// The edges of the plotted area, and the picture's width.
const left, right, top, bottom, width = 70.0, 690.0, 40.0, 340.0, 720

// colours can be told apart with any common kind of colour blindness.
var colours = []string{"#0072b2", "#56b4e9", "#d55e00", "#e69f00", "#009e73", "#cc79a7"}

type chart struct {
	title, xName string
	yNames       []string
	log          bool
	limit        float64
	series       []series
}

// An axis runs from its first tick to its last.
type axis struct {
	ticks    []float64
	log      bool
	from, to float64 // in the picture
}

func (a axis) at(v float64) float64 {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	if a.log {
		v, low, high = math.Log(v), math.Log(low), math.Log(high)
	}
	return a.from + (a.to-a.from)*(v-low)/(high-low)
}

// ticks returns round numbers that span the values, from zero unless log is set.
func ticks(values []float64, log bool) (list []float64) {
	high := cmp.Or(slices.Max(values), 1)
	if log {
		for power := math.Floor(math.Log10(slices.Min(values))); len(list) < 2 || list[len(list)-1] < high; power++ {
			list = append(list, math.Pow(10, power))
		}
		return list
	}
	step := math.Pow(10, math.Floor(math.Log10(high))-1)
	for _, factor := range []float64{2, 2.5, 2, 2} {
		if high/step > 7 {
			step *= factor
		}
	}
	for n := 0.0; len(list) < 2 || list[len(list)-1] < high; n++ {
		list = append(list, n*step)
	}
	return list
}

func (c *chart) axes() (x, y axis) {
	var xs, ys []float64
	for _, s := range c.series {
		for _, p := range s.points {
			xs, ys = append(xs, p.x), append(ys, p.y)
		}
	}
	if c.limit > 0 {
		ys = append(ys, c.limit)
	}
	return axis{ticks(xs, false), false, left, right}, axis{ticks(ys, c.log), c.log, bottom, top}
}

func (c *chart) svg() string {
	var b strings.Builder
	draw := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	text := func(x, y float64, attributes, s string) {
		draw(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, attributes, html.EscapeString(s))
	}
	const middle = `text-anchor="middle"`
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, width, bottom+60+18*len(c.series))
	draw(`<rect width="100%%" height="100%%" fill="white"/>`)
	text(left, top-18, `font-size="15" font-weight="bold"`, c.title)
	text((left+right)/2, bottom+38, middle, c.xName)
	text(-(top+bottom)/2, 16, middle+` transform="rotate(-90)"`, strings.Join(c.yNames, "; "))
	x, y := c.axes()
	for _, v := range x.ticks {
		draw(`<path d="M%.1f %.1fV%.1f" stroke="#ddd"/>`, x.at(v), top, bottom)
		text(x.at(v), bottom+18, middle, fmt.Sprintf("%.7g", v))
	}
	for _, v := range y.ticks {
		draw(`<path d="M%.1f %.1fH%.1f" stroke="#ddd"/>`, left, y.at(v), right)
		text(left-6, y.at(v)+4, `text-anchor="end"`, fmt.Sprintf("%.7g", v))
	}
	if c.limit > 0 {
		draw(`<path d="M%.1f %.1fH%.1f" stroke="#444" stroke-dasharray="6 4"/>`, left, y.at(c.limit), right)
		text(left+4, y.at(c.limit)-4, `fill="#444"`, fmt.Sprint("limit ", c.limit))
	}
	for i, s := range c.series {
		colour, legend := colours[i%len(colours)], bottom+58+18*float64(i)
		slices.SortFunc(s.points, func(a, b point) int { return cmp.Or(cmp.Compare(a.x, b.x), cmp.Compare(b.y, a.y)) })
		var line []string
		for j, p := range s.points {
			draw(`<circle cx="%.1f" cy="%.1f" r="%.1f" fill="%s"/>`, x.at(p.x), y.at(p.y), min(3, 1+60/float64(len(s.points))), colour)
			if j == 0 || p.x != s.points[j-1].x {
				line = append(line, fmt.Sprintf("%.1f,%.1f", x.at(p.x), y.at(p.y)))
			}
		}
		draw(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, strings.Join(line, " "), colour)
		draw(`<path d="M%.1f %.1fh20" stroke="%s" stroke-width="3"/>`, left, legend, colour)
		text(left+26, legend+4, "", s.name)
	}
	draw(`</svg>`)
	return b.String()
}
