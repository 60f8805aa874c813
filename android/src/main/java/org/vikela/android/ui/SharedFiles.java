package org.vikela.android.ui;

import android.app.AlarmManager;
import android.content.ContentProvider;
import android.content.ContentValues;
import android.content.Context;
import android.database.Cursor;
import android.database.MatrixCursor;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.os.SystemClock;
import android.provider.OpenableColumns;
import java.io.File;
import java.io.FileNotFoundException;
import java.net.URLConnection;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Temporary files for the WebView, or for an app that was granted their URI, such as a PDF viewer.
 * They are not encrypted, so each is deleted soon after its use, or when the next process starts.
 */
public final class SharedFiles extends ContentProvider {
  private static final long DELETION_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(2);

  /** Returns the URI of a new file, which other apps see as {@code displayName}. */
  public static Uri createUri(Context context, String displayName) {
    getDirectory(context).mkdirs();
    return new Uri.Builder()
        .scheme("content")
        .authority(context.getPackageName() + ".files")
        .appendPath(UUID.randomUUID().toString())
        .appendPath(displayName)
        .build();
  }

  public static File getFile(Context context, Uri uri) {
    return new File(
        getDirectory(context), UUID.fromString(uri.getPathSegments().get(0)).toString());
  }

  /** Deletes the file once its reader has had time to open it. */
  public static void scheduleDeletion(Context context, Uri uri) {
    setDeletionAlarm(context, List.of(getFile(context, uri)));
  }

  /** Like {@link #scheduleDeletion} for each file that exists now. */
  static void scheduleDeletionOfAll(Context context) {
    setDeletionAlarm(context, listFiles(context));
  }

  @Override
  public boolean onCreate() {
    listFiles(getContext()).forEach(File::delete);
    return true;
  }

  @Override
  public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
    return ParcelFileDescriptor.open(
        getFile(getContext(), uri), ParcelFileDescriptor.parseMode(mode));
  }

  @Override
  public @Nullable String getType(Uri uri) {
    return URLConnection.guessContentTypeFromName(uri.getEncodedPath());
  }

  @Override
  public Cursor query(
      Uri uri,
      String @Nullable [] projection,
      @Nullable String selection,
      String @Nullable [] arguments,
      @Nullable String order) {
    String[] defaultColumns = {OpenableColumns.DISPLAY_NAME, OpenableColumns.SIZE};
    MatrixCursor cursor = new MatrixCursor(projection == null ? defaultColumns : projection);
    cursor
        .newRow()
        .add(OpenableColumns.DISPLAY_NAME, uri.getLastPathSegment())
        .add(OpenableColumns.SIZE, getFile(getContext(), uri).length());
    return cursor;
  }

  @Override
  public @Nullable Uri insert(Uri uri, @Nullable ContentValues values) {
    return null;
  }

  @Override
  public int update(
      Uri uri,
      @Nullable ContentValues values,
      @Nullable String selection,
      String @Nullable [] arguments) {
    return 0;
  }

  @Override
  public int delete(Uri uri, @Nullable String selection, String @Nullable [] arguments) {
    return 0;
  }

  /** An alarm counts suspend, unlike a handler's delay. */
  private static void setDeletionAlarm(Context context, List<File> files) {
    context
        .getSystemService(AlarmManager.class)
        .set(
            AlarmManager.ELAPSED_REALTIME_WAKEUP,
            SystemClock.elapsedRealtime() + DELETION_DELAY_MILLIS,
            "vikela:deletion",
            () -> files.forEach(File::delete),
            null);
  }

  private static List<File> listFiles(Context context) {
    File[] files = getDirectory(context).listFiles();
    return files == null ? List.of() : Arrays.asList(files);
  }

  private static File getDirectory(Context context) {
    return new File(context.getCacheDir(), "shared");
  }
}
