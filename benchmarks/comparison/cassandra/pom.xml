<?xml version="1.0" encoding="UTF-8"?>
<!-- Not a module of the build: it only resolves the Cassandra server's class path. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.currant</groupId>
  <artifactId>currant-comparison-cassandra</artifactId>
  <version>0.4.0</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency>
      <groupId>org.apache.cassandra</groupId>
      <artifactId>cassandra-all</artifactId>
      <version>5.0.9</version>
    </dependency>
  </dependencies>
</project>
