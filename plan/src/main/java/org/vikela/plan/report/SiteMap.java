package org.vikela.plan.report;

import static j2html.TagCreator.div;
import static j2html.TagCreator.each;
import static j2html.TagCreator.figcaption;
import static j2html.TagCreator.figure;
import static j2html.TagCreator.span;
import static j2html.TagCreator.tag;
import static j2html.TagCreator.text;
import static j2html.TagCreator.title;

import j2html.tags.ContainerTag;
import j2html.tags.DomContent;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Round;
import org.vikela.plan.search.Plan;

/** Draws maps as SVG. Positions are percentages, so markers and text keep their size. */
final class SiteMap {
  private record Shade(double minOnTimeShare, String fill, String textFill, String label) {}

  /** The lightness falls in even steps, so the shades also differ in grey. */
  private static final List<Shade> SHADES =
      List.of(
          new Shade(0.75, "#ffffff", "#000", "75% or more in time"),
          new Shade(0.5, "#fbc98a", "#000", "50 to 75%"),
          new Shade(0.25, "#e2703a", "#000", "25 to 50%"),
          new Shade(0, "#6e1010", "#fff", "Under 25%"));

  private static final int RADIUS_PX = 10;
  private static final int UNVISITED_RADIUS_PX = 3;
  private static final int EQUIPMENT_RADIUS_PX = 14;

  private final Programme programme;
  private final MapLayout layout;
  private final BitSet facilities;

  SiteMap(Programme programme) {
    this.programme = programme;
    layout = new MapLayout(programme);
    facilities = programme.findFacilities();
  }

  String describeSymbols() {
    return "Numbers refer to the list of villages, and squares are clinics or hospitals. Thin lines are the"
        + " present couriers, thick lines added ones, dotted lines uplinks or radio links, and rings relays. "
        + (layout.isGeographic()
            ? "North is up."
            : "The layout follows road distances, since coordinates are missing.");
  }

  static DomContent renderLegend() {
    return div(each(
            SHADES,
            shade ->
                span(
                    span().withClass("shade").withStyle("background: " + shade.fill),
                    text(shade.label))))
        .withClass("legend");
  }

  DomContent renderVariant(Plan.Variant variant, String label) {
    ContainerTag<?> map = createMap(label);
    int presentCount = programme.network().couriers().size();
    variant.network().couriers().stream()
        .sorted(Comparator.comparingInt(Courier::id))
        .forEach(
            courier ->
                addRoutes(map, courier, courier.id() < presentCount ? "present" : "proposed"));
    for (Equipment equipment : variant.network().equipment()) {
      if (equipment.isLink()) {
        map.with(renderLine(equipment.site(), equipment.otherSite(), "uplink"));
      } else {
        map.with(
            createMarker(equipment.site())
                .with(tag("circle").attr("r", EQUIPMENT_RADIUS_PX).withClass("equipment")));
      }
    }
    for (int site = 0; site < programme.sites().size(); site++) {
      double share = variant.outcome().bySite().get(site).onTimeShare();
      map.with(
          renderSite(
              site,
              SHADES.stream()
                  .filter(shade -> share >= shade.minOnTimeShare)
                  .findFirst()
                  .orElse(SHADES.get(0))));
    }
    return figure(figcaption(label), map);
  }

  DomContent renderCourier(Courier courier) {
    ContainerTag<?> map = createMap("The route");
    addRoutes(map, courier, "proposed");
    for (int site = 0; site < programme.sites().size(); site++) {
      map.with(
          createMarker(site).with(createShape(site, UNVISITED_RADIUS_PX)).withClass("unvisited"));
    }
    courier.listSites().forEach(site -> map.with(renderSite(site, SHADES.get(0))));
    return map;
  }

  private ContainerTag<?> createMap(String label) {
    return tag("svg")
        .withClass("map")
        .attr("role", "img")
        .attr("aria-label", label)
        .withStyle("aspect-ratio: " + MapLayout.WIDTH_PX + " / " + layout.getHeightPx());
  }

  private void addRoutes(ContainerTag<?> map, Courier courier, String className) {
    for (Round round : courier.rounds()) {
      for (int index = 1; index < round.stops().size(); index++) {
        map.with(
            renderLine(
                round.stops().get(index - 1).site(), round.stops().get(index).site(), className));
      }
    }
  }

  private DomContent renderLine(int from, int to, String className) {
    return tag("line")
        .withClass(className)
        .attr("x1", layout.formatX(from))
        .attr("y1", layout.formatY(from))
        .attr("x2", layout.formatX(to))
        .attr("y2", layout.formatY(to));
  }

  private DomContent renderSite(int site, Shade shade) {
    return createMarker(site)
        .with(
            title(programme.getSiteName(site)),
            createShape(site, RADIUS_PX).attr("fill", shade.fill),
            tag("text")
                .attr("y", 4)
                .attr("fill", shade.textFill)
                .withText(Integer.toString(site + 1)));
  }

  private ContainerTag<?> createMarker(int site) {
    return tag("svg").attr("x", layout.formatX(site)).attr("y", layout.formatY(site));
  }

  private ContainerTag<?> createShape(int site, int radius) {
    if (facilities.get(site)) {
      return tag("rect")
          .attr("x", -radius)
          .attr("y", -radius)
          .attr("width", 2 * radius)
          .attr("height", 2 * radius);
    }
    return tag("circle").attr("r", radius);
  }
}
