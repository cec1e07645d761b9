<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.currant</groupId>
    <artifactId>currant</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>currant-cli</artifactId>
  <description>The command line.</description>

  <dependencies>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
  </dependencies>
</project>
