package org.vikela.android.ui;

import android.content.pm.PackageManager;
import android.os.Bundle;
import android.view.View;
import android.view.ViewGroup;
import android.widget.Button;
import android.widget.TextView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.android.LocalizedActivity;
import org.vikela.android.R;
import org.vikela.android.Requirement;
import org.vikela.android.StatusObserver;
import org.vikela.android.VikelaApplication;

/** Explains each {@link Requirement}, and requests the unmet ones. It opens at the first run. */
public final class SetupActivity extends LocalizedActivity {
  private final StatusObserver observer = new StatusObserver(this, this::renderRequirements);

  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    setContentView(R.layout.setup);
    findViewById(R.id.setup_done).setOnClickListener(view -> finish());
  }

  @Override
  protected void onResume() {
    super.onResume();
    observer.startObserving();
    VikelaApplication.fromContext(this).getHandset().refreshRequirements();
  }

  @Override
  protected void onPause() {
    observer.stopObserving();
    super.onPause();
  }

  @Override
  public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    for (int index = 0; index < results.length; index++) {
      if (results[index] != PackageManager.PERMISSION_GRANTED
          && !shouldShowRequestPermissionRationale(permissions[index])) {
        // Android no longer shows its dialog for this permission.
        ExternalApps.startActivity(
            this, Requirement.values()[requestCode].createSettingsIntent(this));
        return;
      }
    }
  }

  private void renderRequirements() {
    ViewGroup list = findViewById(R.id.requirements);
    list.removeAllViews();
    for (Requirement requirement : Requirement.values()) {
      boolean met = requirement.isMet(this);
      // An inferred requirement is also met while its setting is off, so no row may say "On".
      if (requirement.isApplicable() && !(met && requirement.isInferred())) {
        View row = getLayoutInflater().inflate(R.layout.requirement, list, false);
        row.<TextView>findViewById(R.id.requirement_title).setText(requirement.getTitleId());
        row.<TextView>findViewById(R.id.requirement_reason).setText(requirement.getReasonId());
        Button button = row.findViewById(R.id.requirement_action);
        button.setTag(requirement);
        button.setText(met ? R.string.requirement_met : R.string.requirement_unmet);
        button.setEnabled(!met);
        button.setOnClickListener(view -> requestRequirement(requirement));
        list.addView(row);
      }
    }
  }

  private void requestRequirement(Requirement requirement) {
    List<String> permissions = requirement.listPermissionsToRequest(this);
    if (requirement == Requirement.BACKGROUND_LOCATION
        && !Requirement.RADIO_PERMISSIONS.isMet(this)) {
      // Android grants background location only after foreground location.
      requestRequirement(Requirement.RADIO_PERMISSIONS);
    } else if (permissions.isEmpty()) {
      ExternalApps.startActivity(this, requirement.createSettingsIntent(this));
    } else {
      requestPermissions(permissions.toArray(new String[0]), requirement.ordinal());
    }
  }
}
