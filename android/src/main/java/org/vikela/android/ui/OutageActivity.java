package org.vikela.android.ui;

import android.icu.text.MeasureFormat;
import android.icu.util.Measure;
import android.icu.util.MeasureUnit;
import android.os.Build;
import android.os.Bundle;
import android.widget.TextView;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.vikela.android.LocalizedActivity;
import org.vikela.android.OutageMonitor;
import org.vikela.android.R;
import org.vikela.android.Requirement;
import org.vikela.android.VikelaApplication;
import org.vikela.core.fleet.Heartbeat.Outage;
import org.vikela.core.kernel.Micros;

/** States how long the app did not run, and which of the vendor's settings prevent a recurrence. */
public final class OutageActivity extends LocalizedActivity {
  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    setContentView(R.layout.outage);
    OutageMonitor monitor = VikelaApplication.fromContext(this).getHandset().getOutageMonitor();
    StringJoiner text = new StringJoiner("\n\n");
    OutageMonitor.findUnacknowledgedOutage(this).map(this::formatOutage).ifPresent(text::add);
    text.add(getString(R.string.outage_reason)).add(getString(getVendorStepsId()));
    this.<TextView>findViewById(R.id.outage_text).setText(text.toString());
    findViewById(R.id.outage_settings)
        .setOnClickListener(
            view ->
                ExternalApps.startActivity(
                    this, Requirement.BACKGROUND_ACTIVITY.createSettingsIntent(this)));
    findViewById(R.id.outage_done)
        .setOnClickListener(
            view -> {
              monitor.acknowledgeOutage();
              finish();
            });
  }

  private String formatOutage(Outage outage) {
    Locale locale = getResources().getConfiguration().getLocales().get(0);
    String duration =
        MeasureFormat.getInstance(locale, MeasureFormat.FormatWidth.WIDE)
            .formatMeasures(new Measure(outage.durationMicros() / Micros.HOUR, MeasureUnit.HOUR));
    boolean locked = outage.sinceBoot() && OutageMonitor.hasScreenLock(this);
    return getString(locked ? R.string.outage_locked : R.string.outage_duration, duration);
  }

  private static int getVendorStepsId() {
    String manufacturer = Build.MANUFACTURER.toLowerCase(Locale.ROOT);
    if (manufacturer.matches("(tecno|infinix|itel).*")) {
      return R.string.outage_steps_transsion;
    }
    return manufacturer.equals("samsung") ? R.string.outage_steps_samsung : R.string.outage_steps;
  }
}
