<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.vikela</groupId>
    <artifactId>vikela-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>vikela-training</artifactId>
  <description>Fits the weights of the default router. It is not part of the distribution.</description>
  <dependencies>
    <dependency>
      <groupId>org.vikela</groupId>
      <artifactId>vikela-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.vikela</groupId>
      <artifactId>vikela-scenario</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
