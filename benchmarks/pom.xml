<?xml version="1.0" encoding="UTF-8"?>
<!-- Builds the benchmark tools together with the product, whose own build leaves them out. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.currant</groupId>
  <artifactId>currant-benchmarks</artifactId>
  <version>0.4.0</version>
  <packaging>pom</packaging>

  <modules>
    <module>../protocol</module>
    <module>../core</module>
    <module>../storage</module>
    <module>../server</module>
    <module>../client</module>
    <module>../admin</module>
    <module>../testing/local-cluster</module>
    <module>../testing/history</module>
    <module>bench</module>
    <module>comparison</module>
    <module>estimator</module>
    <module>ycsb</module>
  </modules>
</project>
