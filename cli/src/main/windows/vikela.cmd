@echo off
rem Runs the Vikela CLI. JAVA_HOME selects the JVM; JAVA_OPTS adds options to it.
setlocal DisableDelayedExpansion
set "JAVA=java.exe"
if defined JAVA_HOME set "JAVA=%JAVA_HOME%\bin\java.exe"
"%JAVA%" -XX:-UsePerfData -Dfile.encoding=UTF-8 %JAVA_OPTS% -classpath "%~dp0..\lib\*" org.vikela.cli.VikelaCommand %*
set STATUS=%ERRORLEVEL%
if %STATUS% equ 9009 echo vikela: Java not found; install Java 17 or later, or set JAVA_HOME 1>&2
exit /b %STATUS%
