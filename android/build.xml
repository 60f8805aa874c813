<?xml version="1.0" encoding="UTF-8"?>
<!-- The steps of the APK build that have no Maven plugin. pom.xml calls these targets. -->
<project name="vikela-android">
  <property name="target" location="target"/>
  <property name="android.jar" value="${org.robolectric:android-all:jar}"/>
  <property name="max.apk.bytes" value="10000000"/>
  <restrict id="libraries">
    <path refid="maven.runtime.classpath"/>
    <type type="file"/>
  </restrict>

  <!-- Runs R8 on the app and its libraries. -->
  <macrodef name="run-r8">
    <element name="arguments" implicit="true"/>
    <sequential>
      <pathconvert property="r8.inputs" pathsep="${line.separator}">
        <path location="${target}/app-classes.jar"/>
        <resources refid="libraries"/>
      </pathconvert>
      <echo file="${target}/r8-inputs.txt" message="${r8.inputs}"/>
      <java classname="com.android.tools.r8.R8" classpath="${android.tools}/r8.jar" fork="true" dir="${basedir}" failonerror="true">
        <jvmarg line="-XX:TieredStopAtLevel=1 -XX:+UseParallelGC -Xms1g"/>
        <arg line="--release --pg-conf shrink.pro --pg-conf target/manifest-rules.pro"/>
        <arg value="--lib"/>
        <arg file="${android.jar}"/>
        <!-- android.jar has no java.* classes. -->
        <arg value="--lib"/>
        <arg file="${java.home}"/>
        <arguments/>
        <arg value="@@target/r8-inputs.txt"/>
      </java>
    </sequential>
  </macrodef>

  <target name="link-resources">
    <unzip src="${android.tools}/aapt2.jar" dest="${android.tools}/aapt2" overwrite="false"/>
    <chmod file="${android.tools}/aapt2/aapt2" perm="+x"/>
    <exec executable="${android.tools}/aapt2/aapt2" failonerror="true">
      <arg line="compile --dir src/main/res -o target/compiled-resources.zip"/>
    </exec>
    <!-- aapt2 renames the package, but not the authority, which two installed apps cannot share. -->
    <copy file="src/main/AndroidManifest.xml" todir="${target}" overwrite="true" encoding="UTF-8">
      <filterchain>
        <replacestring from="org.vikela.android.files" to="${package.name}.files"/>
      </filterchain>
    </copy>
    <exec executable="${android.tools}/aapt2/aapt2" failonerror="true">
      <arg line="link --manifest target/AndroidManifest.xml -o target/resources.ap_"/>
      <arg line="--rename-manifest-package ${package.name}"/>
      <arg line="--java target/generated-sources/aapt2 --proguard target/manifest-rules.pro"/>
      <arg line="--version-name ${version.name} --version-code ${version.code}"/>
      <arg value="-I"/>
      <arg file="${android.jar}"/>
      <arg value="target/compiled-resources.zip"/>
    </exec>
  </target>

  <target name="unpack-test-libraries">
    <unzip dest="${android.tools}/monitor">
      <fileset dir="${android.tools}" includes="monitor-*.aar"/>
    </unzip>
    <unzip dest="${android.tools}/idling-resource">
      <fileset dir="${android.tools}" includes="espresso-idling-resource-*.aar"/>
    </unzip>
  </target>

  <target name="package-apk">
    <run-r8>
      <arg line="--dex --min-api 26 --output target/dex.zip"/>
    </run-r8>
    <delete file="${target}/vikela-unsigned.apk"/>
    <!-- R8 keeps only one of the libraries' files with the same name. -->
    <concat destfile="${target}/THIRD-PARTY" fixlastline="true" encoding="UTF-8" outputencoding="UTF-8">
      <restrict>
        <archives>
          <zips>
            <resources refid="libraries"/>
          </zips>
        </archives>
        <name regex="^META-INF/[^/]*(LICENSE|NOTICE)"/>
      </restrict>
    </concat>
    <zip destfile="${target}/vikela-unsigned.apk">
      <zipfileset file="${target}/THIRD-PARTY" prefix="META-INF"/>
      <zipfileset src="${target}/dex.zip" includes="META-INF/services/"/>
      <zipfileset src="${target}/dex.zip" excludes="META-INF/ module-info.class org/bouncycastle/"/>
    </zip>
    <!-- Android 11 refuses an APK whose resources.arsc is compressed. -->
    <zip destfile="${target}/vikela-unsigned.apk" update="true" keepcompression="true">
      <zipfileset src="${target}/resources.ap_"/>
    </zip>
    <fail message="the APK is larger than ${max.apk.bytes} bytes">
      <condition>
        <length file="${target}/vikela-unsigned.apk" when="greater" length="${max.apk.bytes}"/>
      </condition>
    </fail>
  </target>

  <!-- Shrinks the same code to class files, with an entry point and a SQLite driver for a JVM. -->
  <target name="shrink-for-jvm">
    <delete file="${target}/jvm-entry.jar"/>
    <zip destfile="${target}/jvm-entry.jar">
      <fileset dir="${target}/test-classes" includes="**/ShrunkDevice*.class"/>
      <zipfileset src="${org.vikela:vikela-node:jar}" includes="org/vikela/node/store/"/>
    </zip>
    <run-r8>
      <arg line="--classfile --no-data-resources --output target/shrunk.jar"/>
      <arg line="--pg-conf src/test/shrink.pro target/jvm-entry.jar"/>
      <arg value="--classpath"/>
      <arg file="${org.xerial:sqlite-jdbc:jar}"/>
    </run-r8>
  </target>
</project>
