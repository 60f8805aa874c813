package org.vikela.android;

import android.content.Context;
import android.content.ContextWrapper;
import android.content.SharedPreferences;
import android.content.res.Configuration;
import android.content.res.Resources;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Stores the user's choice of language, and applies it. Android does so only from API 33. */
public final class Languages {
  /** The codes of the translations. The empty code stands for the phone's language. */
  public static final List<String> CODES = List.of("", "en", "fr", "sw");

  private static final String FILE_NAME = "languages";
  private static final String LANGUAGE_KEY = "language";

  private Languages() {}

  public static String loadLanguage(Context context) {
    return Objects.requireNonNull(getPreferences(context).getString(LANGUAGE_KEY, ""));
  }

  public static void saveLanguage(Context context, String code) {
    getPreferences(context).edit().putString(LANGUAGE_KEY, code).apply();
  }

  /** Returns {@code context} with the resources of the language {@code code}. */
  public static Context createContext(Context context, String code) {
    if (code.isEmpty()) {
      return context;
    }
    Configuration override = new Configuration();
    override.setLocale(Locale.forLanguageTag(code));
    return context.createConfigurationContext(override);
  }

  /** Returns {@code context} with resources that follow each later choice. */
  static Context wrapContext(Context context) {
    return new ContextWrapper(context) {
      @Override
      public Resources getResources() {
        return Languages.createContext(context, loadLanguage(context)).getResources();
      }
    };
  }

  /** Moves the choice that release 0.5.0 stored. The user must have unlocked the phone. */
  static void migratePreferences(Context context) {
    context.createDeviceProtectedStorageContext().moveSharedPreferencesFrom(context, FILE_NAME);
  }

  /** Uses device-protected storage, since a notification precedes the first unlock. */
  private static SharedPreferences getPreferences(Context context) {
    return context
        .createDeviceProtectedStorageContext()
        .getSharedPreferences(FILE_NAME, Context.MODE_PRIVATE);
  }
}
