package org.vikela.cli.scenario;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.vikela.core.platform.RadioProfile;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.bound.RequestBound;
import org.vikela.scenario.bound.TransferLimits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code scenario bound} command. */
@Command(
    name = "bound",
    description = "Print how many file requests contact capacity and energy leave unmet at best.",
    footerHeading = "%nExample:%n",
    footer = "  vikela scenario bound runs/district")
final class BoundCommand implements Runnable {
  @Mixin private ScenarioParameter parameter;

  @Spec private CommandSpec spec;

  @Override
  public void run() {
    Scenario scenario = parameter.loadScenario();
    RadioProfile radio = RunSettings.resolve(scenario.header(), Map.of(), 0).radio();
    RadioProfile.Wifi wifi = Objects.requireNonNull(radio.wifi());
    long bytesPerSecond = wifi.bytesPerSecond();
    double bytesPerCharge = radio.budget().joules() / wifi.receiveWatts() * bytesPerSecond;
    RequestBound bound =
        new RequestBound(
            scenario,
            new TransferLimits(bytesPerSecond, bytesPerCharge, radio.budget().periodMicros()));
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "At least %.1f of %d scored file requests stay unmet under any policy.%n",
            bound.computeMinimumUnmetCount(),
            bound.getScoredCount());
  }
}
