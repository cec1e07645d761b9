<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.currant</groupId>
    <artifactId>currant</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>currant-server</artifactId>
  <description>The node process: configuration, sockets and commands.</description>

  <dependencies>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
