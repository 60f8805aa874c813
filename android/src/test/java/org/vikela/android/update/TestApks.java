package org.vikela.android.update;

import static org.robolectric.Shadows.shadowOf;

import android.content.pm.PackageInfo;
import android.content.pm.PackageManager;
import android.content.pm.Signature;
import com.android.apksig.ApkSigner;
import com.android.apksig.ApkVerifier;
import com.android.apksig.KeyConfig;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.rules.TemporaryFolder;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowApplicationPackageManager;
import org.vikela.android.Processes;

/**
 * Builds small signed APKs, and makes the app under test version 10, signed by {@link #OWN_KEY}.
 */
public final class TestApks extends TemporaryFolder {
  static final String OWN_PACKAGE = "org.vikela.android";
  static final String OWN_KEY = "programme";
  private static final String PASSWORD = "test-only";
  private static final Map<String, KeyStore> KEYS_BY_NAME = new HashMap<>();

  /** Android's parser runs in Robolectric, but its verifier is native, so apksig replaces that. */
  @Implements(className = "android.app.ApplicationPackageManager", isInAndroidSdk = false)
  public static class VerifyingPackageManager extends ShadowApplicationPackageManager {
    @Override
    @Implementation
    @SuppressWarnings("deprecation")
    protected @Nullable PackageInfo getPackageArchiveInfo(String path, int flags) {
      try {
        // Robolectric keeps each archive open, by its path.
        Path copy =
            Files.copy(
                Path.of(path),
                RuntimeEnvironment.getTempDirectory()
                    .create(UUID.randomUUID().toString())
                    .resolve("copy.apk"));
        PackageInfo info = super.getPackageArchiveInfo(copy.toString(), 0);
        if (info == null || (flags & PackageManager.GET_SIGNATURES) == 0) {
          return info;
        }
        ApkVerifier.Result result = new ApkVerifier.Builder(new File(path)).build().verify();
        if (!result.isVerified()) {
          return null;
        }
        info.signatures =
            new Signature[] {new Signature(result.getSignerCertificates().get(0).getEncoded())};
        return info;
      } catch (Exception e) {
        throw new AssertionError("apksig cannot read " + path, e);
      }
    }
  }

  @Override
  @SuppressWarnings("deprecation")
  protected void before() throws Exception {
    create();
    PackageInfo own = getInstalledInfo();
    own.versionCode = 10;
    own.signatures =
        new Signature[] {new Signature(loadKeys(OWN_KEY).getCertificate(OWN_KEY).getEncoded())};
  }

  static PackageInfo getInstalledInfo() {
    return shadowOf(RuntimeEnvironment.getApplication().getPackageManager())
        .getInternalMutablePackageInfo(OWN_PACKAGE);
  }

  Path buildRelease(int versionCode) throws Exception {
    return buildApk(OWN_PACKAGE, versionCode, OWN_KEY);
  }

  /** With no {@code keyName}, the APK is unsigned. */
  Path buildApk(String packageName, int versionCode, @Nullable String keyName) throws Exception {
    Path directory = newFolder().toPath();
    Path manifest =
        Files.writeString(
            directory.resolve("AndroidManifest.xml"),
            """
            <manifest xmlns:android="http://schemas.android.com/apk/res/android" package="%s"
                android:versionCode="%d" android:versionName="0.%d">
              <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="26"/>
              <application/>
            </manifest>
            """
                .formatted(packageName, versionCode, versionCode));
    Path unsigned = directory.resolve("unsigned.apk");
    Processes.runProgram(
        "target/tools/aapt2/aapt2",
        "link",
        "--manifest",
        manifest.toString(),
        "-o",
        unsigned.toString(),
        "-I",
        RuntimeEnvironment.getAndroidFrameworkJarPath().toString());
    if (keyName == null) {
      return unsigned;
    }
    KeyStore keys = loadKeys(keyName);
    KeyConfig key = new KeyConfig.Jca((PrivateKey) keys.getKey(keyName, PASSWORD.toCharArray()));
    List<X509Certificate> certificates = List.of((X509Certificate) keys.getCertificate(keyName));
    Path signed = directory.resolve("signed.apk");
    new ApkSigner.Builder(
            List.of(new ApkSigner.SignerConfig.Builder(keyName, key, certificates).build()))
        .setInputApk(unsigned.toFile())
        .setOutputApk(signed.toFile())
        .build()
        .sign();
    return signed;
  }

  /** Generates each key once. Test JVMs run concurrently, so they must share no key file. */
  private KeyStore loadKeys(String keyName) throws Exception {
    if (!KEYS_BY_NAME.containsKey(keyName)) {
      File file = new File(newFolder(), keyName + ".p12");
      Processes.runProgram(
          Processes.findJdkTool("keytool"),
          "-genkeypair",
          "-keyalg",
          "RSA",
          "-dname",
          "CN=Vikela",
          "-alias",
          keyName,
          "-storepass",
          PASSWORD,
          "-keystore",
          file.toString());
      KEYS_BY_NAME.put(keyName, KeyStore.getInstance(file, PASSWORD.toCharArray()));
    }
    return KEYS_BY_NAME.get(keyName);
  }
}
