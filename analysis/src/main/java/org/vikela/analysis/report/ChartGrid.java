package org.vikela.analysis.report;

import static j2html.TagCreator.tag;

import j2html.tags.ContainerTag;
import java.util.List;

/** A standalone SVG document of charts with the same series, under one legend. */
public final class ChartGrid {
  private static final int HEADING_HEIGHT = 24;
  private static final int CELL_HEIGHT = HEADING_HEIGHT + Chart.HEIGHT;
  private static final int TEXT_BASELINE = 19;
  private static final int LEGEND_GAP = 16;

  private ChartGrid() {}

  public static String renderDocument(List<Chart> charts, int columnCount) {
    int width = columnCount * Chart.WIDTH;
    int height = HEADING_HEIGHT + CELL_HEIGHT * ((charts.size() - 1) / columnCount + 1);
    ContainerTag<?> svg = tag("svg");
    svg.attr("xmlns", "http://www.w3.org/2000/svg")
        .attr("viewBox", "0 0 " + width + " " + height)
        .attr("font-family", "sans-serif")
        .with(
            Chart.renderStyle(),
            tag("rect").attr("width", width).attr("height", height).attr("fill", "white"));
    ContainerTag<?> legend = createHeading(width);
    charts
        .get(0)
        .getColorsByLabel()
        .forEach(
            (label, color) ->
                legend.with(
                    tag("tspan")
                        .attr("dx", LEGEND_GAP)
                        .attr("fill", color)
                        .withText("● " + label)));
    svg.with(legend);
    for (int index = 0; index < charts.size(); index++) {
      Chart chart = charts.get(index);
      svg.with(
          createGroup(
                  index % columnCount * Chart.WIDTH,
                  HEADING_HEIGHT + index / columnCount * CELL_HEIGHT)
              .with(
                  createHeading(Chart.WIDTH).withText(chart.getCaption()),
                  chart.drawPlot(createGroup(0, HEADING_HEIGHT))));
    }
    return svg.render() + "\n";
  }

  private static ContainerTag<?> createGroup(int left, int top) {
    return tag("g").attr("transform", "translate(" + left + " " + top + ")");
  }

  private static ContainerTag<?> createHeading(int width) {
    return tag("text").withClass("heading").attr("x", width / 2).attr("y", TEXT_BASELINE);
  }
}
